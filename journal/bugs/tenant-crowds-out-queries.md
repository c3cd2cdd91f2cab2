# One tenant can take the others' cache and memory for queries

It is among the README's known issues, and open.

**How it shows.** 200 queries of one tenant, each asked twice, push another's only result out of a small gateway's cache. Once one tenant's reads hold a node's memory, another's first read finds it full and has to queue.

**Cause.** The cache evicts by use and age, and a node counts its reads' memory as one sum. Neither looks at the tenant.

**Tests.** `TestKnownOneTenantCanPushAnothersOnlyResultOutOfTheCache`, `TestKnownOneTenantCanTakeAllOfANodesMemoryForQueries`
