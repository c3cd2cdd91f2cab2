# A sender that returned after 15 minutes could not store one scrape

**Found by** a model that tested what series weigh. After 31% of the scrape it got 503, on nodes at a quarter of their limit.

**Cause.** A returning series' first sample makes a note of a rewrite, and a `Surprise`. Both had a copy of the labels, and the notes filled the node's ceiling for three sweeps.

**Fix.** [Neither has labels now](../notes-of-rewrites.md), and the notes are bounded.

**Tests.** `TestRewritesOfEverySeriesLeaveLittleMemory/a_return` and `TestTheEventsOfAReturnHaveNoCopyOfTheLabels` in internal/store.
