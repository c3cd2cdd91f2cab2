# A test of the news read only one of its two shards

**Found by** CI: `TestNewSeriesNeedShardZeroOnlyOnceHintsMayBeUsed` missed a deletion's news. With twelve copies on two cores it failed 5 of 125 runs.

**A wrong guess** was that the shard had changed its primary. The views in those failures were unchanged.

**Cause.** A request is acknowledged once either news shard has its news, and readers ask both. The test looked only at shard 0.

**Fix.** It looks at both, and still demands the news at the moment of the reply.
