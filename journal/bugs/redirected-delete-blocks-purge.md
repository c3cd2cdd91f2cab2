# A deletion that overlapped a switch kept the old shards from being freed

**Found by** a model that tried other testers' leads.

**How it showed.** The next move of 200 series had not ended after 150 s.

**Cause.** Files that were prepared for a deletion stop compaction for ten minutes. The deletion was redirected, so its entry never came.

**Fix.** Prepared files are dropped once their selectors allow a metric that the shard has released.

**What lost.** Dropping them when the redirected entry is applied. A gateway stops at the first redirect, so other shards may never get that entry.

**Test.** `TestADeletionThatWasPreparedBeforeAReleaseHoldsUpNoPurge`.
