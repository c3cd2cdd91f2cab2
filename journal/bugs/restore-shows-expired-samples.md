# A restore showed samples past a tenant's retention

Found by a model that tested the bucket. While shard 0 was loading, 90 of 90 answers had them.

**Cause.** Gateways kept the empty cluster's quotas.

**Fix.** [Known quotas](new-gateway-ignores-quotas.md) belong to one restore's shards, so the map that begins a restore makes them unknown. A query that spans that map gets 503.

**Tests.** `TestARestoredTenantIsNotServedBeforeItsQuota`

**Cost.** In a restore, no shard serves tenants before shard 0 has loaded.

**A failed attempt.** The first fix trusted any read that followed that map. It passed the case and failed the test in 6 of 20 runs, presumably since a node with an older map answered from the empty shard. Now the map must first show the shard as loaded.
