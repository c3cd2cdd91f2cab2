# A backfill past a tenant's retention stores false values

**Found by** a model that tested tenants. 1,440 of 2,880 samples were 0 for 5.

**Cause.** It knew only the cluster's floor.

**Fix.** It takes the higher of the two, and checks it again after each batch's queries.

**Tests.** `TestABackfillLeavesOutTheWindowsThatRetentionHasCut` in internal/rules/history.
