# After a flood of thousands of expressions, upkeep falls behind and nodes run out of memory

**Found by** the model that fixed [flood-evicts-open-dashboard](flood-evicts-open-dashboard.md), when the recorder's flood of 7,000 panels still broke promise 5. About 30 s after the flood, nodes of 512 MiB
missed heartbeats, applied no new plan version for a minute, and let established summaries fall behind the clock. The violations that were read are all misses.

**Cause,** from profiles of the nodes. A tick applies a version and then does all the upkeep that is due, so a long tick holds up the very version that would evict the flood.
Meanwhile heartbeats and reads give each part its own note of every new or late series. Those notes are not counted in the budget, and were 297 MB of one node's 521. The collector then took most of the node's time.

**Tried.** After each expression, upkeep asked every part about every column, which was most of a tick. It asks only the parts of that expression. That is kept, and has no test, since it changes only time.

| build | violations, each of one run on 16 busy, shared cores |
|---|---|
| 0.2.0 | 268 |
| with the new order of eviction | 196 and 162 |
| and with the shorter sweep | 116 |

**Open.** Nodes still drop out. What is left to try: count the notes in the budget or merge them by series, and let a tick stop for a new version. `TestKnownNewsThatWaitsForUpkeepIsOutsideTheBudget` shows the uncounted memory.
