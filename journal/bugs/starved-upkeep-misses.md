# A summary in use misses while a flood starves its upkeep

**Found by** the checker's scenario `flood-storm`, in a run of all the testers' scripts at f760604.

**How it shows.** A minute after a flood had left 3,400 summaries, one query of 4,519 took the exact path, although its summary had answered for two minutes. That covered only up to 45 s earlier. The answer was right.
Other clusters shared the cores. Three runs at 8777185, each with eight cores and fewer neighbours, had no such miss.

**Cause,** by reading. A summary's coverage stops growing once its upkeep is 45 s overdue, so that a read never has to add an unbounded number of steps. Promise 5 makes no exception for that.

**Open.** With the 45 s taken out, the test below reports the bug gone, and only `TestCoverageStopsWhileUpkeepIsStalled` fails, which demands the miss. That was not kept: each read would then evaluate every step
since the last upkeep, as a summary's read, on a node that is already short of cores. Upkeep could take the summaries that are being read first. That was not built, and would only move the miss to when those alone are too many.

**Test.** `TestKnownASummaryInUseMissesWhileItsUpkeepIsStarved`, which stops upkeep and has no flood.
