# After a flood, a stopping node waited for summaries that it lacked itself

**Found by** a model that tested plan epochs. A flood of 15 s left 500 heavy summaries warming, and `roll` restarted no node in 120 s.

**Cause.** A stopping node counted as warm whatever had come after its shard opened. Its peers counted as cold until they had all of it.

**Fix.** The node tells its peers which summaries it lacked when it was told to stop. They leave those out of their answer, and warm the others first. An earlier release skips the list, and the node then waits as before.

**What failed.** Listing only the shards on which a summary was cold, with no change of order. Still no node restarted in 120 s. The list now has every shard of a summary that is warming and has never answered, and the awaited parts go ahead in the queue. That failed too. A trace then showed that 1,044 of a peer's 1,068 awaited parts were on shards that the list did not name, since a peer hurried all its shards. It now hurries only the stopping node's.

**Test.** `TestAStoppingPeerWaitsOnlyForWhatItHas` in internal/read/node/summary.

**Cost.** Each question carries the list, of about 50,000 ids at most.

**Still open.** On a crowded machine the case then restarted one node of three in 120 s. By reading, the next node still waits for the flood's summaries that it has warmed: `TestKnownAStoppingNodeWaitsForASummaryThatNobodyReads`. A standby sees no reads, so only the planner can tell which are unused.
