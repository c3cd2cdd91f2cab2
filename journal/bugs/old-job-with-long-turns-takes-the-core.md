# An old job with long turns took a whole core

**Found by** the model that looked for flaky unit tests. `TestASlowMatcherHoldsUpNoOtherWarmUp` failed under the race detector on crowded cores: one run of two, and then three of eight took over 30 s. The others took about 8 s.

**How it showed.** The ordinary summary's backfill waited for a turn, while the slow matcher had the only core.

**Cause.** Once a job is 5 s old it gets every third turn, however long its turns are. A slow matcher cannot pause within a value, so its turn is hundreds of times as long as another's. The test passed only if the ordinary summary was whole within those 5 s. Without the race detector it is, but a node with one core has the same bug: in a simulation with turns of 60 ms, a second's work took 152 s.

**Fix.** The oldest job goes out of order only once the others have worked for as long as its last turn took. The second's work takes 2.9 s, and the summary's test passed 24 of 24 runs on the same crowded cores, unchanged, in 10 s at most.

**An option that lost.** A bound on the job's share since it began would deny its turns to a large query that ran alone before a flood.

**Cost.** None where turns are about equal: two others come between two of the oldest job's.

**Test.** `TestAnOldJobWithLongTurnsLeavesAnotherHalfOfTheCore`.
