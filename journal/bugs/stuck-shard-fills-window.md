# New series for a stuck shard whose nodes looked up held up writes to sound shards

**Found by** the model that tested the core. The [window for new series](first-scrapes-collapse.md) caused it. No release has it.

**How it showed.** With the disks of two of a shard's nodes full, one tenant repeated 32 batches of 10,000 new series for it. Another's writes to a sound shard took 5 to 7 s at the median, and up to 6 of 35 failed. Hung disks delayed them too, as did a dead node with no controller.

**Cause.** [The earlier fix](down-shard-fills-window.md) spared only shards that the map shows down. A write to any other stuck shard kept its part of the window for 7.5 s, and its retry took it again.

**Fix.** A shard is silent from when a request's part of the window ends without its answer until it commits anything. Requests with new series for a silent shard take a second lane of the same size, and those that were waiting move to it when their turn comes. In the finder's script no write then failed, and the median took 0.01 s, with full disks and with no controller (one run each).

**Not tried.** Leaving silent shards out of the window. Saturated nodes are silent too, and would get new series without a bound.

**Cost.** The first writes to a stuck shard still hold the window for 7.5 s. Saturated nodes can have two lanes of series under way in place of one; the first scrapes were not measured again. A shard that returns shares the second lane with those still stuck until its first commit. Each commit has one more atomic load, and a map lookup while a shard is silent.

**Tests.** `TestRetriesForAStuckShardWhoseNodesLookUpTakeNoRoomOfSoundShards` shows the bug. `TestSilentShardsGetABoundedNumberOfNewSeries` guards the bound.

**A gap in that fix,** found by the model that tested the core. A shard with no room still commits the empty entries with which rules probe it, and any commit ended its silence.
With one rule loaded, 22 of 35 writes to a sound shard took over 2 s. Only a commit of samples or metadata counts now. `TestAStuckShardThatTakesProbesStaysOutOfTheRoomOfSoundShards`.
