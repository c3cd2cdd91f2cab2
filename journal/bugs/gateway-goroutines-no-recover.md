# A panic in a gateway's background work ended the process

**Found by** the model that contained the panics on nodes, by reading. No input that causes one is known.

**How it showed.** A panic that a test planted in a shared round ended the process.

**Cause.** Only HTTP handlers and calls on the lane of reads had a recover.

**Fix.** Shared rounds, lists of pods, copies to and from other gateways, the watch on a slow query and the measuring of a leaf run under a guard, and count in `tidemark_panics_total{work="gateway"}`.
The queries of a round that panics read alone.

**Test.** `TestAPanicInASharedRoundLeavesItsQueriesToReadAlone`. The other places have no test.

**Cost.** None.
