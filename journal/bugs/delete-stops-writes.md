# A deletion by job stopped all writes

**Found by** the model that tested the operator's tools.

**How it showed.** With an fsync that takes 10 ms longer, deleting one job across 1,024 shards held every write for 15 s, and the deletion failed.

**Cause.** Each shard's entry takes a checkpoint and so an fsync. The gateway sent a node all of its entries in one frame with 15 s for them all, and the node weighed them by their bytes and applied them one after another.

**Fix.** A frame has at most 16 deletions, a node applies deletions side by side, and the gateway's patience counts from the last shard that committed.

**Test.** `TestADeletionComesToANodeAFewShardsAtATime` in internal/write/route, and `TestDeletionsAreAppliedSideBySide` in internal/write/host.

**Attempts and guesses.** None.

**Cost.** A deletion takes a round trip for each 16 shards of its busiest primary. In the report's case the slowest write took 0.8 s, against 0.1 s before the deletion.
