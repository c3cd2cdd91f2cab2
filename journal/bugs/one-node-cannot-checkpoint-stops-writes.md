# One node that could not checkpoint stopped the cluster's writes

**Found by** the model that tested disks, with a full volume under `shards`, or with `shards/tmp` removed.

**Cause.** The node refused writes with its log at three times the limit, and asked to be left out only at four. The refusals held the senders back, so it never got there.

**Fix.** It asks at twice the limit if checkpoints fail, and at three times if they have hung for 3 s. The store makes `tmp` whenever it needs it.

**Found on the way, by reading.** A node that was out for a long log took no entries, so it could not learn that its last ones had committed, and so could not checkpoint them. It asks to be left out only while it is in.

**Tests.** `TestANodeThatCannotCheckpointIsLeftOutUntilItCan` and `TestCheckpointsOutliveTheTemporaryFolder`. Two older tests removed `tmp` to make a write fail, and put a file in its place instead.

**Cost.** The node stays out for up to 20 s after its disk works again.
