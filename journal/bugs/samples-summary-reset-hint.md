# A summary of samples kept an outdated counter-reset hint

**Found by.** The model that tested stale summaries. The model that tested answers found it too (summary-misses-histogram-reset.md).

**How it showed.** After a late histogram that revealed a reset, `increase` was 87.36 from the summary and 647.82 on the exact path.

**Cause.** The first histogram of a step said that there was no reset since the sample before, which lies in the step before. The late sample renewed only its own step, and the engine trusts the hint.

**Fix.** `SetSamples` makes the hint of that first histogram unknown, so a step depends on nothing outside it.

**Test.** `TestALateSampleShowsAResetInTheNextStep`.

**Cost.** The engine compares one more pair of histograms in each step.
