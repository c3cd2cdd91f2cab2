# A new copy of a young shard took several times its size

It was a known issue, whose finder is not on record.

**How it showed.** In a cluster's first minutes, a node with less free than its peers' log could fill when it was given shards.

**Cause.** The controller counts a shard's files. While the log still had the shard's first write, the new holder followed all of it instead of copying those.

**Fix.** A new holder with an empty log copies a checkpoint first. It does so once, since a source that cannot checkpoint gives an empty copy. A log of up to 16 entries is still followed, so that a node which joins an empty cluster makes no copies.

**Test.** `TestAYoungShardTakesNoMoreRoomThanItsSize`.

**Cost.** A checkpoint on the source, as for any older shard.
