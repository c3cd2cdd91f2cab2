# A zone that was lost while a shard moved stopped writes until it returned

**Found by** the model that tested suspects from the journal, where it had only been argued (K13).

**How it showed.** A node was added, and its zone was killed while some shards had both it and the node that it replaces in their views. No write was stored for 90 s.

**Cause.** A view of four may drop one member, and the next only after a commit, since two could grant each other leases. The second dead member prevented that commit.

**Fix.** The joiner and the member of its zone are *twins*, named in the view. They never grant each other leases, so they may be dropped together, and the other two are
enough for a new leader's fence. If the view goes to another size with both in it they part, but only once that view has opened: a lost view must not let them trade leases.

Two more ways to crowd a zone were closed. A move of several replicas could swap nodes across zones in its steps, and now gives each new node the slot of its own zone.
A hot shard lets readers go before a move that would put half its holders in one zone.

**What lost.** Swapping the two in one view. The joiner could not warm its summaries first, and until that view commits the zone's loss blocks it just the same.

**Tests.** `TestAZoneThatIsLostDuringAMoveIsLikeANode` loses the zone at 400 moments, with and without an election. `TestRandomFaultsInZones` and its sibling for lost logs catch twins that do grant leases.
`TestAHotShardThatMovesKeepsEachZoneAMinority`, and a check in every round of the assigner's simulation.

**Cost.** During a move the twins answer reads only while one of the other two is up. For a hot shard, see [zone-lost-as-readers-go](zone-lost-as-readers-go.md).
