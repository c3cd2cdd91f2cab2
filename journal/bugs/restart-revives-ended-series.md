# Ended series took quota again after a restart

Found by the model that tested tenants.

**Cause.** A checkpoint or a deletion forgets a series' last value and interval.

**Fix.** A count reads both back from the samples, and keeps them until the next sweep. A new section in the checkpoint would not have covered deletions or older files.

**Tests.** `TestASeriesThatHasEndedCountsAgainstNoQuotaAfterARestart`, `TestATenantWithinItsQuotaLosesNothing`
