# A backfill doubled a range if another rule lay in between

**Found by** the model that tested imports and restores. 0.4.0 has it too.

**How it showed.** Prometheus had recorded `r = sum(x)` with an external label. With `r2 = r / 100` and `r3 = sum(avg_over_time(r2[30m]))`, the backfill exited with 0 and stored 2 for 1 in 29 of 200 samples.

**Cause.** Further labels were noted only from a rule's own foreign history. `r2` inherits both sets of labels, but all its results counted as its own.

**Fix.** A rule also notes the names of its further labels. A reader whose expression keeps one of them, or copies it to another label, inherits both sets of times, shifted by its window.
Its own readers then leave out, and list, a range that holds both. The times are kept for each rule that they come from, since two histories need not begin together.

**Options that lost,** unbuilt. Handing on only the times would also block what reads `sum(r)`. Looking for the labels in the reader's results misses a `label_replace`, and mistakes another input's label of that name.

**A wrong guess.** The test first expected a reader of `sum(r)` to be filled at both ends of the history. A Prometheus that stops leaves `r` a gap of five minutes, so the later end was always left out.

**Cost.** Each rule in between widens what is left out by its window, at least five minutes. As [before](backfill-doubles-across-labels.md), some readers that would be right are left out too.

**Tests.** `TestFurtherLabelsAreFollowedThroughOtherRules`, `TestALabelIsCarriedAsFarAsPromQLKeepsIt`.
