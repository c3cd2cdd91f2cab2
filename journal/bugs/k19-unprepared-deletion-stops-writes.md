# A deletion that a replica had not prepared held up that node's writes

**Found by** the model that built deletion, by argument.

**How it shows.** While one shard's deletion waits for its files, a write to another shard of the node is not answered.

**Cause.** A node applies all its shards' entries in one batch of work, and starts no other until that is done.

**Fix.** A task with a deletion is logged with its batch, and applied beside the later ones. The protocol holds back that shard's next task, and reads none of its log for peers meanwhile.
A node whose deletions get no further for 3 s still asks to be left out, since a sender's batch touches nearly every shard.

**What lost.** Giving the shard up and copying it, since no replica may have prepared.

**Tests.** `TestAnUnpreparedDeletionHoldsUpNoOtherShard` in internal/write/host, and `TestRandomFaultsWithSlowDisksAndLateTasks` in internal/write/sim.
`TestDeletionsAreAppliedSideBySide` asked a function that no longer deals with deletions, and now holds 20 real ones at the disk together.

With no task marked late, `TestAnUnpreparedDeletionHoldsUpNoOtherShard` fails: the deletion holds up even its own logging. The test then hung in its clean-up, and now lets go of the disk.

**Wrong guesses.** The test's first form blocked the checkpoint that follows a deletion, not the deletion, and showed nothing.
