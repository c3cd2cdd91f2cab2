# A deletion missed a write that was in the primary's log alone

**Found by** the model that tested replication. A write got 503 while its primary was cut off. A later deletion got 204, and the write's samples stayed.

**Cause.** The backups found nothing to delete, so the gateway sent an entry that only moved the fence. That stops only what is logged after it.

**Fix.** Every shard gets the deletion itself. What the preparation found only decides how many shards get it at once.

**Test.** `TestADeletionRemovesWhatNoReplicaHadWhenItPrepared` in internal/write/host.

**Cost.** A shard with nothing to delete runs the selection once more, in the order of its log.
