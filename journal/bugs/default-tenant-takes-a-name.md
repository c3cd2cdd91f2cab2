# `--default-tenant` took another tenant's name

Found by a model that tested tenants. That tenant's token saw none of its own 50 series, and deleted the default tenant's 50. A model that tested the tools lost sight of 500 samples the same way, after an upgrade.

**Cause.** The controller took any name, and cannot know which tenants exist.

**Fix.** A map first reserves the name, after which primaries acknowledge no new series under it. The controller then asks every primary for that tenant's series and rules. The default tenant gets the name only if no shard has any. Otherwise `status` says that the flag has no effect.

**Tests.** `TestTheDefaultTenantTakesNoOtherTenantsName`, `TestTheDefaultTenantGetsOnlyANameThatWasFoundFree`

**Options that lost, on reasoning.** A search with no reservation races with gateways that have an older map. A register for each name would make every tenant's first write depend on shard 0. Searching again after a refusal would hand the default tenant's data to a tenant that has deleted its own.

**Cost.** Writes under the name get 503 during the search, which needs every shard unless one has the tenant. A new name waits for feature level 2, but for the first after 0.3.0.
