# A later native histogram changed the answers for earlier times

**Found by.** The model that tested answers.

**How it showed.** `histogram_fraction(0, 0.25, h)` fell from 0.9 to 0.45 on the exact path when the first negative observation came, after the end of the range. The summary kept 0.9.

**Cause.** The open chunk padded its earlier samples with an empty negative bucket, and the engine takes any negative bucket to mean that the zero bucket reaches below 0. `changes` and `==` compare layouts, and had the same fault.

**Fix.** Loaded histograms have no empty buckets. Those that a sender lists went too, until [they were kept apart](empty-buckets-dropped.md).

**Test.** `TestFunctionsOfHistogramsSeeThemAsSentInAnyChunks`, over 22 expressions.

**Cost.** Layouts change more often, so fewer runs fit a table or take the short way through `rate`.
