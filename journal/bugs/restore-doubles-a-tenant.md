# A full restore counted a small tenant's scrapes twice

**Found by** a model that tested the operator's tools.

**How it showed.** The cluster had the other replica's scrapes, and 200 counted as 400.

**Cause.** The comparison looked for the stored name `up`, which only the default tenant has. All other tenants shared 16 probes in each lane.

**Fix.** Every tenant's `up` is compared, and each tenant has its own probes.

**Cost.** A restore into a cluster that has those metrics makes more queries, in proportion to the tenants. It was not timed.

**Test.** `TestARestoreChoosesAStreamForEachTenant`.
