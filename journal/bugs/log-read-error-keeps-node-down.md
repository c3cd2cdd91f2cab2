# A read error in the log ended a node at every start

**Found by** the model that tested the record of requests, with injected EIO.

**Cause.** Opening the log returned any read error. `Store.Shards` had the opposite mistake: it logged a failed listing and went on as if there were no checkpoints, so a single node would have answered without them.

**Fix.** A segment that fails is read sector by sector, what cannot be read counts as damage, and nothing is cut off it. A failed listing of the shards stops the start.

**Tests.** `TestAReadErrorCostsOnlyItsSector` in internal/write/wal, and `TestAFailedListingIsNoEmptyStore` in internal/store.
