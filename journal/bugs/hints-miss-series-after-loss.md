# After a loss, a query by pod misses new series

**Found by** a model that tested widening. After `accept-loss` on 12 nodes, 18 of 40 new pods were missed.

**Cause.** Only its own log said that a shard needs news. One that went on empty had forgotten that, while gateways still used their lists.

**Fix.** A primary asks for news whenever `Map.MayHaveHints` holds, whatever the log says. That counts present and former nodes, so it needs no new field and holds for a cluster that shrank under 0.4.0.

It errs towards news. A small cluster whose nodes and decommissioned members reach 12 pays one more commit for new series. Logging the stage again with the lost deletions was rejected, since a shard that goes on empty skips that step.

**Tests.** `TestNewSeriesNeedShardZeroOnlyOnceHintsMayBeUsed`.
