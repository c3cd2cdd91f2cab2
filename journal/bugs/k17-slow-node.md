# A node that was always slow slowed its shards' writes without end

**Found by** an earlier model, and noted in the journal. The model that kept the record of requests then showed that flushes of 2.6 s make writes fail: 18 of 56 got 503.

**Cause.** Only one Work that stood still for 3 s counted against a disk. A write waits for the Work in hand and then for its own, and is refused after 4 s.

**Fix.** Each frame has the sender's usual time for a Work, and whether that has been over 0.5 s for 20 s, or 1.5 s three times in a row. Such a node is left out beside two whole members that are four times as quick, so overload drops no one.
It follows as a learner, is taken back at once if a shard needs it, and reports no headway, so moves to it are called off and its shards are rebuilt in the end. In the script no write failed, and the longest took 3.8 s.

**Tests.** `TestANodeThatIsAlwaysSlowIsLeftOut`, `TestANodeThatIsSlowOverEachEntryIsLeftOut` (the scene of the first one's earlier form), `TestADiskThatIsJustShortOfStallingHoldsUpWritesBriefly`,
`TestNoNodeIsLeftOutIfItsPeersAreNoQuicker` and `TestRandomFaultsWithSlowDisksAndLateTasks` in internal/write/sim.

**Cost.** Two bytes a frame, whose version is now 5. Shards have two copies in sync while the node is slow. A node that alone is starved of cores counts as slow too. That was not measured under full load.
