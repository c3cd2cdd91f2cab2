# An intact series hides a replaced one from a restore

Open. **Found by** the model that fixed [a like bug](restore-doubles-short-series.md). 0.4.0 has it too.

**How it shows.** After a backup, one series is replaced by another replica's scrapes, and others with the same timestamps stay. The restore exits with 0, and 10 scrapes show as 20 samples.

**Cause.** Of the series with equal timestamps, only one is compared. If the cluster still has its samples, no rival is found, and the stream does not move.

**Not tried, for lack of time.** Comparing every series of a cluster's own backup from the start. That costs a query for each, also when a restore resumes.

**Test.** `TestKnownAnIntactSeriesHidesAReplacedOneFromARestore`.
