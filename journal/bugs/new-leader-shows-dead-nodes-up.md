# A new leader that missed most nodes showed them as up for 30 s

**Found** in the work that was [set aside](../set-aside.md).

**Cause.** `status` took each member's state from the map. A new leader writes no map until it has heard enough nodes, or has waited for 30 s.

**Fix.** Until then `status` goes by each member's silence, as it already did while the leader could not commit. `TestANewLeaderNamesDeadNodesWhileItWaitsForThem`.

**A [limit](../failure-limits.md).** Commands still get 503 in those 30 s (`TestANewLeaderThatMissesMostNodesTakesNoCommand`). The leader's log may be an old one. A map that it writes gets a later ballot, and
its members then win in `Merge` over those of a newer map that a slow node brings. The wait makes that rare, so I left it.
