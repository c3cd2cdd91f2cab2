# A restore brought back samples that had been taken back

**Found by** the model that tested tentative samples, which caused it.

**How it showed.** A backup ended with a tentative sample, which then gave way. Restored into the same cluster, it stored that scrape twice, or a refuted stale marker.

**Cause.** An unnamed history's last sample was not judged against the stored one just after it.

**Fix.** It is, if two replicas are writing the series. Leaving tentative samples out of backups was rejected: most become final, and a restore into a new cluster would lack them.

**What is left.** If the series has retired by then, nothing says that a pair wrote it, and the sample comes back. `TestKnownARestoreBringsBackWhatGaveWayInARetiredSeries` shows that.

**Test.** `TestARestoreBringsBackNoSampleThatGaveWay` in internal/store.

**Cost.** One more read for each run that is restored over a pair's series.
