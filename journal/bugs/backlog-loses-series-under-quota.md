# A backlog with a rollout got 400 below the quota

Found by the model that tested tenants.

**Cause.** The ledger refused by an old count, which still had the ended series.

**Fix.** A 400 rests on a count that began after the claim arrived; any doubt gives 503. A write with stale markers stores those first, and asks again. A tenant that stays over its quota costs the nodes more counts.

**Tests.** `TestATenantWithinItsQuotaLosesNothing`, `TestAnEndMakesRoomAtOnce`
