# A deletion cannot free disks that are nearly full (open)

**Found by** the model that tested the operator's tools. On three full disks of 64 MiB, deleting half of the series was refused for want of room. Nothing was lost.

**Cause.** Every shard of a node writes its new files before any old one goes, so all that is left of them must fit in the reserve.

**Not fixed.** Going shard by shard would help with many shards, but each step's space returns only after a checkpoint and a garbage collection. In the script even one shard's rest is larger than the reserve, which takes
swapping file by file. Neither was built.

**Test.** `TestADeletionFreesDisksThatAreNearlyFull` in internal/write/route, expected to fail. Its nodes are a model.
