# `all_tenants=true` takes a write past quotas and drop rules

**Found by** the model that tested the walls between tenants. With the plain write token, 5,000 series got in under a quota of 100.

**Cause.** That parameter exists for restores. Quotas and drop rules belong to one tenant, so they passed over such a write, and only `history=true` asked for the admin token.

**Fix.** Only history may be written for all tenants. Any other such write gets 403, with any token. Splitting a request by tenant was rejected, since no sender needs it.

**Test.** `TestOnlyHistoryMayBeWrittenForAllTenants`, on all five paths of writes.
