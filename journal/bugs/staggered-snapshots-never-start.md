# Snapshots from different minutes could not all be put back

**Found by** the model that tested replication. Four nodes were snapshotted together and a fifth 130 s later. Put back with empty controllers and gateways, some shards waited for ever. 0.2.0 went on.

**Cause.** The late node's map records commits, since [all-disks-go-back-a-little](all-disks-go-back-a-little.md), that no replica of some shards has. The controllers take it up.

**Fix.** The wait is right, since nothing tells a restore from disks that have lost data. [The operator's word](k15-no-way-to-accept-a-loss.md) now ends it.

**Tests.** `TestSnapshotsFromDifferentMinutesMayBePutBack` in internal/write/sim, which now gives that word, and checks that the shard waits before it and keeps the best log after it.
`TestAWriteThatEveryNodeHasLostIsGivenUpOnlyByTheOperator` in e2e.
