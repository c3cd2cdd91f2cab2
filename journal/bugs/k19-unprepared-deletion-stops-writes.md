# A deletion that a replica has not prepared holds up that node's writes (open)

**Found by** the model that built deletion, by argument.

**How it shows.** While one shard's deletion waits for its files, a write to another shard of the node is not answered.

**Cause.** A node applies all its shards' entries in one batch of work, and starts no other until that is done.

**Not fixed.** It takes work that finishes shard by shard in the replication protocol. Giving the shard up and copying it instead was put aside, since no replica may have prepared.

A second look found little to gain. A sender's batch touches nearly every shard, so it would still wait for the one that is being rewritten. Today the node counts as stalled after 3 s and is dropped,
which ends that wait; with the deletion in the background it would have to count as stalled all the same. No code was written.

**Test.** `TestAnUnpreparedDeletionHoldsUpNoOtherShard` in internal/write/host, expected to fail.

**Wrong guesses.** The test's first form blocked the checkpoint that follows a deletion, not the deletion, and showed nothing.
