# A sender escaped its quota of series with `history=true`

It was among the README's known issues, as the cost of [letting a restore ask for no room](tenant-restore-stalls-at-quota.md).

**Cause.** Any write could say that it was a restore.

**Fix.** The parameter needs an admin token of the write's tenant, as `restore` and `import` are documented to. A write token gets 403.

**Open.** A team's own admin token can still load any number of series. Making loads claim room is what stalled restores, and nothing else was tried.

**Tests.** `TestOnlyAnAdminsWriteMayBeHistory`, `TestKnownATenantsOwnLoadsOfHistoryPassItsQuota`
