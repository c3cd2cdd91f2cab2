# After a flood of thousands of expressions, upkeep fell behind and nodes ran out of memory

**Found by** the model that fixed [flood-evicts-open-dashboard](flood-evicts-open-dashboard.md), when the recorder's flood of 7,000 panels still broke promise 5. About 30 s after the flood, nodes of 512 MiB
missed heartbeats, applied no new plan version for a minute, and let established summaries fall behind the clock. The violations that were read are all misses.

**Cause,** from profiles of the nodes. A tick applied a version and then did all the upkeep that was due, so a long tick held up the very version that would evict the flood.
Meanwhile heartbeats and reads gave each part its own note of every new or late series. Those notes were not counted in the budget, and were 297 MB of one node's 521. The collector then took most of the node's time.

**Fix.** Parts share one note, and their pointers to it count in the budget. Upkeep gives way to a new version after the feed that it is on, and the next tick goes on from there.

**What was not enough.** After each expression, upkeep asked every part about every column, which was most of a tick. It asks only the parts of that expression. That is kept, and has no test, since it changes only time.

| build | violations in each run, on 16 busy, shared cores |
|---|---|
| 0.2.0 | 268 |
| with the new order of eviction | 196 and 162 |
| and with the shorter sweep | 116 |
| and with the fix | 0 and 0 |

The two parts of the fix were not measured apart.

**Tests.** `TestNewsThatWaitsForUpkeepIsSharedAndCounted` and `TestUpkeepGivesWayToEachVersionAndStillReachesEveryFeed`.

**Cost.** One allocation for each note, and two atomic additions for each part that gets it.
