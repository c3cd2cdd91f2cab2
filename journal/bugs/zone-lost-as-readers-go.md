# A zone that was lost as a hot shard dropped its readers stopped that shard's writes

**Found by** the model that fixed [zone-lost-during-move](zone-lost-during-move.md), in the simulation.

**Cause.** A view of five drops both readers at once, which uses up its slack until something commits. If a zone then died with one reader and one replica, nothing could commit, and the replica could not be dropped.

**Fix.** The view records how many leases its dropped members need (`View.Cut`), if they went together from a view that had committed. Each that has said that it is out, and that its grants have lapsed,
makes room for another. It holds for one such step, since members of two successive views could keep each other's leases alive.

**Failed attempt.** The first rule also counted a member that was written off. Seed 2353 of `TestRandomFaultsWithAnOperatorInWideViews` gave a stale read, which turned out to be [an older bug](write-off-ignores-last-grants.md).
Dropping readers one at a time was put aside: a view of four has two in one zone.

**Test.** `TestAZoneMayBeLostJustAsAHotShardsReadersGo` loses either zone at 50 moments, with and without an election.
