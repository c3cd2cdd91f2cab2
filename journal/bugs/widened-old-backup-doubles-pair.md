# After widening, 0.3.0's backup doubled a pair's scrapes

**Found by** a model that tested [the fix for such backups](old-backup-doubles-pair.md).

**How it showed.** After an upgrade, `widen` and a restore, 720 samples were 780.

**Cause.** The record of the samples that a pair had taken back did not move with its metric.

**Fix.** From level 2, it moves as the record of sources does. That costs a move one more look-up for each series and slice.

**Test.** `TestABackupFromBeforeTheUpgradeAddsNoScrapeOfAPair`.
