# A default quota kept 0.5.0 from restoring a backup

**Found by** a model that tested the operator's tools.

**How it showed.** 0.5.0's `restore` exited with 1 and wrote nothing. So did 0.6.0's, into a cluster at level 2.

**Cause.** The manifest had the default quota among the tenants', under `/default`, and 0.5.0 took that for a name. A cluster at level 2 answers 400 to every newer setting.

**Fix.** The exact settings are under a member that earlier releases skip. `quotas` has what was in force for each tenant. A restore into level 2 sets the same, and names what it leaves out.

**Not chosen.** Only moving the default quota aside. A backup has the samples that a tenant's retention hides, so with a default retention they would have come back, and no tenant would have had a limit.

**Cost.** 0.6.0 now restores the default quota's limits for each tenant, and sets no default one. No member of the manifest is read by 0.6.0 and skipped by 0.5.0.

**Tests.** `TestAClusterOfAnEarlierReleaseRestoresABackupWithEverySetting`, which CI runs with both releases, and `TestADefaultQuotaIsSpelledOutForEachTenant`.

## That fix made a new bug

To give each tenant the default quota's limits, a backup listed all tenants' metric names at once. The model that tested the fix got 422 and no backup, with 240,000 names on a gateway of 256 MiB.
The names now come a page at a time, and each page leaves out the tenants that have been met. The list of `tidemark tenants` would not do, since it lacks a tenant that has only history. `TestTenantsAreFoundAmongMoreMetricsThanOneLookUpGives` shows it.
