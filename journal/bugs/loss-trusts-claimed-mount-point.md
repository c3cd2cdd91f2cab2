# `accept-loss` went on empty without the mount, if shard 0 had survived

**Found by** a model that tested the fixes of moves and the bucket.

**How it showed.** Three of six nodes lost their disks while the mount was away. Answers then lacked 5,760 of the 12,000 samples that the bucket had.

**Cause.** A lost shard waited only while the prefix had no owner, and shard 0 claimed the bare mount point within seconds.

**Fix.** Both the claim and the load need [the folder that the map names](unmounted-bucket-takes-offloads.md).

**Test.** `TestALossDoesNotTrustAMountPointThatHasBeenClaimed`.
