# A deletion that took nothing from a rule ended its repair

**Found by** a model that tested the rules, and one that checked a record of requests.

**How it showed.** After a deletion of series that had ended three days before, or that the rule did not select, 20 of 20 recorded samples lacked a backlog for good. After a restart, so did those of another tenant whose selector had a pattern for its name.

**Cause.** A shard recorded the range that was asked for, and compared selectors instead of series. After a restart it had only hashes of the metrics' names, which a pattern cannot be tried on.

**Fix.** A copy keeps in memory the series that its latest deletions took, and the span of what each lost. The saved hashes include the metrics' tenants. [The design](../repair-by-times.md) has the options.

**Test.** `TestARuleHearsOnlyOfWhatADeletionTook`, `TestARuleHearsOfEverySeriesOfALargeDeletion` and `TestAnotherTenantsDeletionBarsNoRepairAfterARestart`.
