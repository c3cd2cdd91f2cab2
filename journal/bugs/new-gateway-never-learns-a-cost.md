# A new gateway refused every query while a few giant ones ran

**Found by** CI: `TestAFewGiantQueriesAreNoFlood` refused all of its 203 queries. On a loaded machine it failed 42 of 640 runs.

**Cause.** Until one of its queries has ended, a gateway takes each for as large as those that wait. If it heard of the giants first, it admitted none, and so never learned a cost.
The test left that order to chance.

**Fix.** A gateway with no query open judges one as a small query. The test now forces the order, in which 85 of 85 runs failed before.

**Cost.** A new gateway may let one large query into a flood.
