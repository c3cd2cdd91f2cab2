# One tenant can take the others' cache and memory for queries

It was among the known issues of 0.4.0.

**How it shows.** 200 queries of one tenant, each asked twice, push another's only result out of a small gateway's cache. Once one tenant's reads hold a node's memory, another's first read finds it full and has to queue.

**Cause.** The cache evicts by use and age, and a node counts its reads' memory as one sum. Neither looks at the tenant.

**Fix.** A full cache takes only from the tenant that holds the most, so one within an equal share loses nothing. The tiers now divide each tenant's part. That holds for all five of the engine's caches.
On a node, a read goes on while its tenant holds no more than is left of the limit and a reserve, as on a gateway for writes.

Stopping each tenant at half of the limit would have needed no reserve, but a cluster with one tenant would have lost half of its memory for reads.

**Cost.** Reads can hold a thirty-second more of a node's `--memory`, with several tenants only. Each read takes a lock twice.

**Tests.** `TestATenantsManyResultsLeaveAnothersOnlyOneCached`, `TestAFullLRUTakesNothingFromATenantWithinAnEqualShare` and `TestATenantThatFillsANodesMemoryLeavesRoomForOthers`.
