# A node that caught up by a copy lacked a pair's samples that had been tentative

**Found by** the model that tested the last changes to replication, with its recorder. [Tentative samples](k7-pair-mixes-replicas.md) caused it.

**How it showed.** A node was away for 52 s under load. It then lacked 336 of 3,312 samples for good, and exact answers lacked them in the shards that it led.

**Cause.** A copy fetches only from the oldest time that was written since the node's position. A tentative sample that became final moved from the pair's state to the files without counting as written, since readers knew it already.

**Fix.** It counts for the shard as a whole, though not for its metric, so no summary is repaired for it.

**Why no test saw it.** The test of copies' agreement restarted a replica, but none fetched from another.

**Test.** `TestCopiesAgreeOnTentativeSamples` now has a third replica that leaves and fetches. Without the fix six of its seeds fail, and with it 300 pass.
