# `accept-loss` wiped a metric whose switch the controller had missed

**Found by** the model that tested the operator's tools.

**How it showed.** A metric switched with no controller, only its old shards saved that, and all disks were lost. After `accept-loss`, a query and a restore of the bucket both had 0 of 2,440 samples.

**Cause.** The new shards looked for [unsaved moves](loss-waits-for-unsaved-move.md) only in the map. They went on and saved empty copies, which let the bucket drop the old ones.

**Fix.** They also look in every shard's head. So they wait, and the bucket stays whole.

**An option that lost.** Holding back the old shards, whose heads await the grid, needs no further reads. But the new shards could still learn of the grid from each other, and other metrics would be down for nothing.

**Cost.** After a loss, each node that loads a shard first reads all heads once.

**Test.** `TestALostShardWaitsForAMoveThatOnlyAnotherShardsHeadKnowsOf`.

**Later.** The shards now report that grid, and [gather from the bucket](loss-waits-for-unsaved-move.md) instead of waiting.
