# A deletion could not free disks that were nearly full

**Found by** the model that tested the operator's tools. On three full disks of 64 MiB, deleting half of the series was refused for want of room. Nothing was lost.

**Cause.** Every shard of a node writes its new files before any old one goes, so all that is left of them must fit in the reserve.

**Fix.** If a node has no room, the gateway goes shard by shard, and halves the time range of a piece that does not fit. Before that it allows 5 s for the last piece's room to return.
A node stops preparing at its first failure, and collects garbage then and while it is short of room, since a deleted file is freed only when it is unmapped.
On three full disks of 64 MiB, deleting half of the series took 21 s, the files went from 60 to 30 MiB, and writes resumed.

**What lost.** Committing only the shards that had prepared. It does nothing if one shard's rest is larger than the reserve, as it was here.

**Tests.** `TestADeletionFreesDisksThatAreNearlyFull` and `TestADeletionGoesByHalvesOfItsRangeIfOneShardIsTooMuch` in internal/write/route. Their nodes are a model.
Both fail if the gateway does not go piece by piece, and the second if it does not halve.

**Cost.** A piece that does not fit fills the disk for a moment. What is left of one file must still fit.
