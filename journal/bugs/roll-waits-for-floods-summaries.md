# After a flood, a stopping node waited for summaries that it lacked itself

**Found by** a model that tested plan epochs. A flood of 15 s left 500 heavy summaries warming, and `roll` restarted no node in 120 s.

**Cause.** A stopping node counted as warm whatever had come after its shard opened. Its peers counted as cold until they had all of it.

**Fix.** The node tells its peers which summaries it lacked when it was told to stop. They leave those out of their answer, and warm the others first. An earlier release skips the list, and the node then waits as before.

**What failed.** Listing only the shards on which a summary was cold, with no change of order. Still no node restarted in 120 s. The list now has every shard of a summary that is warming and has never answered, and the awaited parts go ahead in the queue. That failed too. A trace then showed that 1,044 of a peer's 1,068 awaited parts were on shards that the list did not name, since a peer hurried all its shards. It now hurries only the stopping node's.

**Test.** `TestAStoppingPeerWaitsOnlyForWhatItHas` in internal/read/node/summary.

**Cost.** Each question carries the list, of about 50,000 ids at most.

**A second fix.** On a crowded machine the case then restarted one node of three in 120 s, since the next waited for the flood's summaries that it had warmed. A standby sees no reads, so it cannot tell which are unused.
From level 2 it asks the gateways. Each names the summaries that were made in its lifetime, are not pinned, and have never answered there. The node stays for none that all of them name.
The case now restarts all three nodes in 9 s. `TestAStoppingNodeWaitsForNoSummaryThatNobodyReads` and `TestASummaryIsUnreadOnlyIfTheGatewayHasSeenAllOfItsLife`.

With many nodes on few cores, [a roll is still slow](floods-summaries-delay-recovery.md).
