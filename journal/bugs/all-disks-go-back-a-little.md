# Disks that had all gone back passed for whole

**Found by** the model that tested disks, by reading, beside [unmounted-volumes](unmounted-volumes.md).

**Cause.** `View.Base` moved only with the view, so snapshots from any time since the last failover reached it.

**Fix.** Primaries report their commits every 5 s. The leader refuses a recovery from a log that ends before the latest, and then records it in the view. For its successors it records a tenth of the shards each minute,
a minute late, so that snapshots of all members from about one moment still fit together. A shard with one copy is exempt, as it has no better disk to wait for.

**What lost.** A new view now and then: each one holds the shard's writes until every member has the map.

**Tests.** `TestAShardIsNotResumedFromBeforeACommitThatWasReported` and `TestOldLogsDoNotRecoverAShardThatIsKnownToHaveGoneFurther`.

**Cost.** Each minute's map has a tenth of the shards in its delta. To go back on purpose, the controllers' and gateways' folders must go back too, or be emptied.

**Open.** Disks that all go back by under 5 s, or by under 11 minutes if the leader has changed too. Only a witness of every write could close that, which is a fourth copy. `TestEveryDiskMayGoBackToAfterTheLastReportedCommit`.
