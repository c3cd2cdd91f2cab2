# A restore took the bucket from a cluster that was still writing

**Found by** a model that tested the bucket.

**How it showed.** With the primary of shard 0 cut off from the bucket, or its clock 20 minutes behind, the restore exited with 0 and the running cluster could never save again.

**Cause.** Only that node wrote `alive`, and a beat that seemed old got no second look.

**Fix.** The primaries of the first eight shards all write it. A takeover always watches it for 15 s, whatever time it tells.

**Cost.** Up to eight small writes every 5 s instead of one, and 15 s for every takeover.

**Test.** `TestAClusterWithASlowClockKeepsItsBucket` and `TestTheBeatDoesNotRestOnShardZero`.
