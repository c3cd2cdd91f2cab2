# Long, different queries filled the gateway and the controller

**Found by** the model that tested under stress.

**How it showed.** 5,100 queries of 26 KB, none repeated, took a gateway of 256 MiB to 693 MiB, and the memory stayed.

**Cause.** Templates, pending needs and the planner's wants were bounded by count and keyed by whole leaves. Compiled expressions were not counted in the cache of splits or in a node's cache of leaves.

**Fix.** A leaf knows its size. Those of 8 KiB or more are bounded by bytes, in lists of their own, so a flood of them pushes out no ordinary shape. Long keys are hashed.

**Test.** `TestLongQueriesThatNeverRepeatFillNoTable`.

**Attempts and guesses.** One bound in bytes for all entries would have let such a flood erase the counts of ordinary shapes within seconds.

**Cost.** During such a flood a long query's misses on different gateways may not add up, so it needs three on one gateway.
