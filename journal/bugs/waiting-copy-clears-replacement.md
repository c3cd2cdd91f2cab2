# A node that waited with a copied folder let a replacement in, and the far side answered stale

**Found by** the model that tested the core. It is a gap in [replacement-races-spreading-cut](replacement-races-spreading-cut.md).

**How it showed.** After an election, n2 waited to be admitted at its old address with a copy of its folder. It was then cut off together with n0 and a gateway, and n0 was replaced. 48 of 48 writes got 204, and the far gateway answered without them.

**Cause.** n2's former process had ended, so the leader did not wait for n2 to shun the old n0. But peers take the frames of a process that waits in its old place, and it traded leases with the old n0.

**Fix.** Such a node clears only a process whose own predecessor has ended too. The script's writes now get 503.

**Test.** `TestANodeThatWaitsInItsOldPlaceClearsNoReplacement` in internal/role/controller/leader.

**Cost.** If two nodes return without their folders after an election, one in its old place and one elsewhere, they need [the operator's word](two-nodes-wait-for-each-other.md) on the second.
