# After two nodes were lost during a move, their decommission never ended

**Found by** the model that tested replication. Shards stayed at two copies, and one new node never became ready.

**Cause.** A move for balance was to replace the survivor, and waited for the new node to warm up. That had no plan while its witnesses, the two dead nodes, were in the map. They leave it only when no shard needs them.

**Fix.** If a replica that was to stay is lost or written off, a joiner that is in sync takes its place, warm or not, and the rest of the move is planned again.

**What lost.** Calling the move off, which would give up the only second copy.

**Test.** `TestLostReplicasAreReplacedThoughAMoveWaitsForWarmth` in internal/cluster/assign.

**Cost.** Until the next move, two replicas can be in one zone.
