# A new gateway took unread quotas for none

Found by a model that tested tenants. With shard 0 down, 20 of its 20 answers had samples past the tenant's retention.

**Cause.** An empty mirror looked like one with no quotas.

**Fix.** A tenant's reads and writes wait until the gateway has the quotas: from shard 0, or else from another gateway, or else from its own disk. Failing all three, they get 503.

**Tests.** `TestANewGatewayKnowsTheQuotasWithoutTheirShard`

**Cost.** A gateway with an empty folder serves no tenant while shard 0 and all other gateways are down.
