# A bucket's restore gave the default tenant's data to another

Found by a model that tested the operator's tools. With another `--default-tenant` on the new cluster, shop read payroll's samples and rules.

**Cause.** The restore took the saved name, and the flag replaced it in the same round.

**Fix.** The restore is refused, and names the flag.

**Tests.** `TestARestoredTenantIsNotServedBeforeItsQuota`
