# A restore brought back samples that had been taken back

**Found by** the model that tested tentative samples, which caused it.

**How it showed.** A backup ended with a tentative sample, which then gave way. Restored into the same cluster, it stored that scrape twice, or a refuted stale marker.

**Cause.** An unnamed history's last sample was not judged against the stored one just after it.

**First fix.** It was judged, if two replicas were writing the series. That missed a series that had retired, and it was a guess: the model that mended imports found that it kept out a deleted stale marker in 3 of 150 worlds.

**Fix.** The shard records the time of each tentative sample that it takes back, as it records an import's sources. A load leaves out a sample with such a time while a scrape is stored in its place.
The guess is gone. Leaving tentative samples out of backups was rejected: most become final, and a restore into a new cluster would lack them.

**Tests.** `TestARestoreBringsBackNoSampleThatGaveWay` now takes its backups from the shard, and also retires the series. Its old ones were made up, with samples that had never been tentative.
`TestACopyKnowsWhatGaveWay` and `TestARestoreBringsBackADeletedMarkerOfAPair` are new. The 150 worlds pass.

**Cost.** One more read for each run that is loaded. A series in which a sample gave way takes about 440 bytes more until the next checkpoint (50,000 series on one shard, one run), and a float on disk for each.

**A gap in that fix** showed [after a deletion](pair-older-backup-revives-tentative.md).

**Still open.** No backup holds the record, so two such backups bring the sample to another cluster: `TestKnownAnOlderBackupBringsWhatGaveWayToAnotherCluster`. That needs a new version of the backup's format, and was not tried.
