# A backup to a folder lacked the quotas

It was among the README's known issues. A restored tenant had no limits, and saw the samples that its retention had hidden.

**Cause.** Nothing saved them.

**Fix.** The manifest of a backup of all tenants has them. A restore for all sets them before it loads samples. It passes over tenants that have a quota or samples in the cluster, and says so.

**Tests.** `TestARestoreSetsTheQuotasOfTenantsThatAreNew`
