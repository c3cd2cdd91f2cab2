# A node that was written off at once left a lease behind

**Found by** the simulation, in seeds 2353 and 16806 of `TestRandomFaultsWithAnOperatorInWideViews`.

**How it showed.** Two members were cut off together. One died and was written off a second later, so the other was dropped, and still had a valid lease from it when the next write committed.
No answer could be stale, since a dead peer confirms no read, but the protocol promises that of a lease alone.

**Cause.** A write-off says that a node grants nothing more, and was taken to say that its earlier grants had lapsed.

**Fix.** It counts a lease's term after a node has seen it in the map.

**Wrong guess.** The first seed was put down to a new rule for [hot shards](zone-lost-as-readers-go.md), and fixed there only. The second had nothing to do with that rule.

**Test.** `TestTheLastGrantsOfANodeThatIsWrittenOffAreOutwaited` in internal/write/sim.

**Cost.** Shards that wait for a decommission go on 3 s later.
