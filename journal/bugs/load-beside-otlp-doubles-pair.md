# A load that shared an entry with OTLP ignored 0.3.0's records

**Found by** the model that fixed [the loss of those records](restore-drops-sources.md), by reading.

**How it showed.** In a test, 0.3.0's backup [doubled a pair's scrapes](old-backup-doubles-pair.md) again.

**Cause.** A gateway merges requests, and an entry with any claim took a path that looked at neither withdrawn samples nor sources.

**Fix.** From level 2 it looks at both.

**Test.** `TestABackupFromBeforeTheUpgradeAddsNoScrapeOfAPair`.
