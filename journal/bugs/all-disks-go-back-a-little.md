# Disks that had all gone back passed for whole

**Found by** the model that tested disks, by reading, beside [unmounted-volumes](unmounted-volumes.md).

**Cause.** `View.Base` moved only with the view, so snapshots from any time since the last failover reached it.

**Fix.** Primaries report their commits every 5 s. The leader refuses a recovery from a log that ends before the latest, and then records it in the view. For its successors it records a tenth of the shards each minute,
a minute late, so that snapshots of all members from about one moment still fit together. A shard with one copy is exempt, as it has no better disk to wait for.

**What lost.** A new view now and then: each one holds the shard's writes until every member has the map.

**Tests.** `TestAShardIsNotResumedFromBeforeACommitThatWasReported` and `TestOldLogsDoNotRecoverAShardThatIsKnownToHaveGoneFurther`.

**Cost.** Each minute's map has a tenth of the shards in its delta. To go back on purpose, the controllers' and gateways' folders must go back too or be emptied, or the operator [accepts the loss](k15-no-way-to-accept-a-loss.md).

**Fix, for a new leader.** It had only the map's record, which is up to 11 minutes old. The leader now puts all the latest reports in the controllers' log every 5 s, with the clock. They reach no member, so no map grows.
On real processes, every node went back by 15 s, the gateway was emptied and the controller restarted. A query answered without the write, and now gets 503 until the loss is accepted.
`TestReportedCommitsOutlastARestartOfEveryController`, and `TestAShardIsNotResumedFromBeforeACommitThatWasReported`, whose election now follows the report by 5 s.

It costs that entry a few bytes for each shard. A controller's snapshot that is some seconds later than the nodes' now needs the operator's word, as a gateway's does.
A report that is not logged yet still goes with its leader: `TestKnownANewLeaderLacksTheCommitsOfTheLastSeconds`. Logging each at once would take several entries a second, and leave the 5 s before it.

**Fix, for the last seconds.** Reports leave out the last 5 s, or 10 s if the leader has changed too. But a reply to a write gives its position, and each gateway remembers the latest for each shard.
A node asks all gateways before it proposes a view, and holds back a recovery from a log that ends earlier. `status` names the gateway. A report in the heartbeats lost to this, since it too is always late.
`TestEveryDiskMayGoBackToAfterTheLastReportedCommit` and `TestRandomFaultsWithAWitness` in internal/write/sim, and `TestShardsWaitForAWriteThatOnlyAGatewayRemembers` in internal/write/host.

It costs a few bytes for each entry of a reply, and a round trip before each batch of views: 250 ms if a gateway is silent, or 1 s after a restart of all members.

**Fix, for a gateway that restarts.** It writes the positions to a file before it answers, and syncs that each second. After a stop of the whole cluster the nodes would have resumed before it was up, so a recovery
waits up to a minute for the first gateway, and 10 s for the rest. `TestShardsWaitForAGatewayThatStartsAfterTheirNodes`, and `TestAWriteThatEveryNodeHasLostIsGivenUpOnlyByTheOperator` in e2e.

It costs each round of writes one unsynced write of up to 16 bytes a shard, and a restart of all nodes 10 s if a gateway stays away. Syncing before the answer would add a second fsync to every write, for a gateway that loses power within a second of it.

**Open, and why no fix is possible.** If the gateway's folder has gone too, no process and no disk holds a trace of the write. The cluster is then byte for byte one whose power was cut at the moment of those disks,
which must resume. A gateway that stays silent cannot be told from one that the power cut destroyed, and the loss of one machine must not end the cluster.
That the folders are copies is no reason to wait either: putting all of them back is how an operator goes back on purpose, and snapshots of block devices do not show it. `TestDisksMayGoBackWhileNoGatewayRemembers`.
