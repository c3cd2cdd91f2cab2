# A sender escaped its quota of series with `history=true`

It was among the README's known issues, as the cost of [letting a restore ask for no room](tenant-restore-stalls-at-quota.md).

**Cause.** Any write could say that it was a restore.

**Fix.** The parameter needs an admin token of the write's tenant, as `restore` and `import` are documented to. A write token gets 403.

A team's own admin token can still load any number of series, which is [a stated limit](what-a-quota-leaves-out.md).

**Tests.** `TestOnlyAnAdminsWriteMayBeHistory`, `TestATenantsOwnLoadsOfHistoryPassItsQuota`
