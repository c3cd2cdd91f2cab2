# One subquery of many steps took every node past its memory

**Found by** the model that tested limits.

**How it showed.** A `[7d:1s]` subquery over 384 series took nodes of 256 MiB past 512 MiB. 0.3.0 had answered 422.

**Cause.** A read was charged 32 bytes a step, once. The kernels for strips hold several rows of 128 bytes a step, in every worker, and a strip's 16 results were charged only once they existed.

**Fix.** A worker's scratch is charged before the worker starts. `Program.ScratchBytes` bounds it, and helpers join only while all of it is under a quarter of the query's limit.
A grid of over 16,384 steps is evaluated one series at a time, in summaries too, so it needs 80 bytes a step and not 800. Such a runner stays out of the pool.

**What failed.** Charging all scratch refused a panel of 241 steps under the tiny limit of `TestQueryPastItsMemoryLimitFailsAlone`. The first 256 KiB come from a pool that queries share, and are not charged.
Charging the rows without the bound on steps was considered: it would refuse queries that fit easily series by series.

**Cost.** Subqueries of over 16,384 steps lose the vector kernels, and long grids get fewer helpers on small nodes. Neither was timed.

**Test.** `TestASubqueryOfManyStepsKeepsToItsMemory`. Before the fix its four reads allocated 149, 483, 2,216 and 172 MB under a limit of 32 MiB.
