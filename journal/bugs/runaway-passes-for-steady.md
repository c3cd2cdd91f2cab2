# A metric that grew at every scrape passed for steady

**Found by** the model that tested disks.

**How it showed.** After one of its pods had ended, a growing metric got to 1.96 times the series limit.

**Cause.** A group was steady if it had no more newborn series than ended ones. That compared one scrape with a quarter of an hour, and missed series that came with two samples, or a census between a scrape's old series and its new.

**Fix.** The ledger follows each group's size from census to census. A group is steady once it has passed no earlier high for twice as long as it was seen to grow, or for five minutes, and then at its lowest size in that time.

**Test.** `TestAMetricThatKeepsGrowingNeverPassesForSteady` and `TestAMetricThatHasStoppedGrowingBecomesSteady`, in internal/write/quota.

**Attempts and guesses.** The times of samples alone were not enough, since a backlog makes new series look old.
The fix made `TestANoisySenderAtTheSeriesLimitHarmsNoOneElse` fail in one run of three. A rollout that ended its old series first made the node comfortable, which wiped out that metric's earlier size, and only the mistaken rule had let its new series in. A metric keeps its earlier size until its ended series retire: `TestAMetricThatWasNeverSteadyMayReplaceItsEndedSeries`.

**Cost.** A metric that has grown waits up to five minutes before it may double at its new size. The ledger takes 80 more bytes for each metric of each job.
