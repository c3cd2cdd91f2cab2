# An intact series hid a replaced one from a restore

**Found by** the model that fixed [a like bug](restore-doubles-short-series.md). 0.4.0 has it too.

**How it showed.** After a backup, one series was replaced by another replica's scrapes, and others with the same timestamps stayed. The restore exited with 0, and 10 scrapes showed as 20 samples.

**Cause.** Of the series with equal timestamps, only one was compared. If the cluster still had its samples, no rival was found, and the stream did not move.

**Fix.** Only a series with rivals speaks for others. A stream passes for free once every series that overlaps it has been compared. That holds for imports and other clusters' backups too, which took the same shortcut.

**Cost.** A query for each series that the cluster has near the load's times, for each block of an import. So a load that resumes, or that overlaps its own sender's writes, first reads all of that overlap back.

**Test.** `TestAnIntactSeriesHidesNoReplacedOneFromARestore`, with a cluster's own backup and another's.
