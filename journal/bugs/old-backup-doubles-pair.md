# A backup from before the upgrade doubled a pair's scrapes

**Found by** the model that tested the other testers' leads.

**How it showed.** Restoring 0.3.0's backup into the upgraded cluster turned 720 samples into 780.

**Cause.** The backup has tentative samples that the upgrade takes back. Only 0.3.0's entries looked at the record of those.

**Fix.** In a cluster that such a release created, a load looks at that record too. Those samples go to the stream `~withdrawn`, which queries show only in holes, so none is discarded.

**Cost.** One more look-up for each series of such a load. A record that only the bucket has is not read.

**Test.** `TestABackupFromBeforeTheUpgradeAddsNoScrapeOfAPair`.
