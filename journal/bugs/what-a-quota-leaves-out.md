# Two things that a quota leaves out are limits

They were among the README's known issues. None loses data, gives a wrong answer or breaks a promise, so [the manual](../../docs/tenants.md#quotas) states them.

| limit | why | test |
|---|---|---|
| A series counts once, however many replicas send it. | That is what the quota promises. A replica that returns under a new name would otherwise get 400. The nodes' series limit counts those beyond two. | `TestAQuotaCountsASeriesReplicasOnceAndBoundsThem`, since they were [bounded](replicas-pass-the-quota.md) |
| A tenant's retention frees no disk. | Raising it is promised to bring the samples back, so they must stay, in backups too. | `TestATenantsRetentionOnlyHidesSamples` |
