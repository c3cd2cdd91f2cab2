# A shard whose copies are all gone waits for ever (open)

**Found by** an earlier model, and noted in the journal. `TestAShardWhoseCopiesAreAllWrittenOffStartsAfresh` shows it, and is expected to fail.

Only a member proposes a view, and none is left. A way out would be a command that gives the shard up, after which its answers lack samples. It was not built. The way back is to restore a backup into a new cluster.

The other half, a shard at two copies that loses one and then meets a restart, must wait: see "A lost node and two restarts" in [fencing](../fencing.md). `status` names such shards.
