# A primary with a hung or full disk stopped writes although the third node had returned

**Found by** the model that kept the record of requests. One node was away, the primary's disk hung, and the first returned. Every write got 503 for the 45 s that were watched.

**Cause.** The backup replaced an unfit primary only if it could drop it too, which takes two other whole copies. The returning node follows only the primary, whose stuck Work served it nothing.

**Fix.** The backup takes over with no drop if a copy waits to catch up. It feeds that one, and then drops the old primary. No shard is handed to a member whose link or disk is slow.

**Tests.** `TestAPrimaryWhoseDiskHangsMakesWayForACopyThatReturns`, for a node that was dropped and for one that is still a member, and `TestRandomFaultsWithHungDisks` in internal/write/sim.

**Cost.** One more view.
