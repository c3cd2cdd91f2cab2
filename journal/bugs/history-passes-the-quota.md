# A sender escaped its quota of series with `history=true`

It was among the README's known issues, as the cost of [letting a restore ask for no room](tenant-restore-stalls-at-quota.md).

**Cause.** Any write could say that it was a restore.

**Fix.** The parameter needs an admin token of the write's tenant, as `restore` and `import` are documented to. A write token gets 403.

**Open.** A team's own admin token can still load any number of series, though a team is promised no way to raise its quota.
Counting them [cost live samples](restore-takes-tenants-quota.md), and asking for room [stalled restores](tenant-restore-stalls-at-quota.md). A sender that carries such a series on must find room.

**Tests.** `TestOnlyAnAdminsWriteMayBeHistory`, `TestKnownATenantsOwnLoadsOfHistoryPassItsQuota`
