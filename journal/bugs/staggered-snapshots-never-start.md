# Snapshots from different minutes cannot all be put back (open)

**Found by** the model that tested replication. Four nodes were snapshotted together and a fifth 130 s later. Put back with empty controllers and gateways, some shards waited for ever. 0.2.0 went on.

**Cause.** The late node's map records commits, since [all-disks-go-back-a-little](all-disks-go-back-a-little.md), that no replica of some shards has. The controllers take it up.

**Not fixed.** The wait is right, since nothing tells a restore from disks that have lost data. What is missing is the operator's word, as in [k15-no-way-to-accept-a-loss](k15-no-way-to-accept-a-loss.md): one command
would serve both, and was not built. With the late node's folder emptied, the script's cluster became whole.

**Test.** `TestSnapshotsFromDifferentMinutesMayBePutBack` in internal/write/sim, expected to fail.
