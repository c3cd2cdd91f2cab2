# Known series got 400 during a widening

Found by the model that tested tenants.

**Cause.** The gateway looked for them on the shard that they had left.

**Fix.** It places them by the grids that its look-ups have learned, and asks again if those change.

**Tests.** `TestATenantWithinItsQuotaLosesNothing`
