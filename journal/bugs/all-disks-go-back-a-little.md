# Disks that had all gone back passed for whole

**Found by** the model that tested disks, by reading, beside [unmounted-volumes](unmounted-volumes.md).

**Cause.** `View.Base` moved only with the view, so snapshots from any time since the last failover reached it.

**Fix.** Primaries report their commits every 5 s. The leader refuses a recovery from a log that ends before the latest, and then records it in the view. For its successors it records a tenth of the shards each minute,
a minute late, so that snapshots of all members from about one moment still fit together. A shard with one copy is exempt, as it has no better disk to wait for.

**What lost.** A new view now and then: each one holds the shard's writes until every member has the map.

**Tests.** `TestAShardIsNotResumedFromBeforeACommitThatWasReported` and `TestOldLogsDoNotRecoverAShardThatIsKnownToHaveGoneFurther`.

**Cost.** Each minute's map has a tenth of the shards in its delta. To go back on purpose, the controllers' and gateways' folders must go back too, or be emptied.

**Fix, for the last seconds.** Reports leave out the last 5 s, or 11 minutes if the leader has changed too. But a reply to a write gives its position, and each gateway remembers the latest for each shard.
A node asks all gateways before it proposes a view, and holds back a recovery from a log that ends earlier. `status` names the gateway. A report in the heartbeats lost to this, since it too is always late.
`TestEveryDiskMayGoBackToAfterTheLastReportedCommit` and `TestRandomFaultsWithAWitness` in internal/write/sim, and `TestShardsWaitForAWriteThatOnlyAGatewayRemembers` in internal/write/host.

It costs a few bytes for each entry of a reply, and a round trip before each batch of views: 250 ms if a gateway is silent, or 1 s after a restart of all members.

**Open, and why no fix is possible.** If the gateway has restarted too, no process and no disk holds a trace of the write. The cluster is then byte for byte one whose power was cut at the moment of those disks,
which must resume. Only a fourth synced copy of every write's position would differ, and it could go back as well. Waiting for a silent gateway would let a dead one stop every failover. `TestDisksMayGoBackWhileNoGatewayRemembers`.
