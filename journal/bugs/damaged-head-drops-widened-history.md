# One damaged manifest after a widening cost the metric's history, or the whole restore

**Found by** the model that tested the operator's tools. A metric was widened, and a new shard's only manifest with its copy was cut short. `restore --skip-damaged` refused the bucket, as 0.4.0 does.
After `accept-loss`, queries had about half of 2,400 samples, though the old shard's earlier manifest had them all.

**Cause.** The old shard's head had settled because of the manifest that was then given up. Both searches stopped at a settled one.

**Fix.** With `--skip-damaged`, a cut steps back past settled manifests, once rereading the heads has not helped. After a loss, the search goes on to one from before the move.

**Cost.** Such a restore takes the move's shards back to before it, with their other metrics. The model that tested the fix had 240 deleted samples return on an undamaged shard, and lost 4 later ones.
The command names that time, and its error now says so first. The fix stays, since nothing could be restored before. `TestKnownSkippingAMovesOnlySaveTakesSoundShardsBack`.

**Open.** The old shard's manifest goes after a day. If the new shard has not saved again by then, as when it takes no writes, the restore is still refused, and a loss gives up that shard's part.
No fix was tried. A cut would have to accept a grid that lacks a copy.

**Tests.** `TestAMovedMetricComesFromItsOldShardIfItsOnlySaveOnTheNewIsDamaged` and `TestKnownAMovedMetricsOnlySaveIsDamagedAfterTheOldShardsHasGone`.
