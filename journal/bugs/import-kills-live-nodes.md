# The manual's migration killed all three nodes

**Found by** a model that tested what series weigh. It imported one older sample of each of 500,000 live series into nodes of 256 MiB.

**Cause.** Every such sample is late, and each made a note with a copy of its labels.

**Fix.** [Notes are keys in a bounded list](../notes-of-rewrites.md). The import now takes 14 s, and the peak is 89% of `--memory`.

**Test.** `TestRewritesOfEverySeriesLeaveLittleMemory/an_import` in internal/store.
