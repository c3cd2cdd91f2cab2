# One tenant over the limit of rules kept later tenants' rules out of a restore

**Found by** the model that tested tenants. No release had it.

**How it showed.** A backup of 0.4.0 had 31,000 rules of `big` and one of `shop`. `restore` exited with 1 and named only a namespace of `big`, but `shop` had no rules either.

**Cause.** The [new limit](tenant-rules-unlimited.md) applied to restores, and `restore` stopped at the first namespace that was rejected.

**Fix.** A restore for all tenants passes the limit. Any restore goes on past a rejected namespace, and names each one.

**Rejected.** Exempting every restore would let a team pass its limit with its own admin token. Exempting an unbound token that names a tenant would do so behind a proxy that confines teams by the header.

**Cost.** With `--tenant`, an operator's restore is still limited.

**Test.** `TestABackupWithMoreRulesThanATenantMayAddIsRestored`
