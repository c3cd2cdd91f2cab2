# A new cluster restored its own empty backup

**Found by** a model that tested the bucket.

**How it showed.** With the bucket not mounted yet, `restore` exited with 0, and the real backup's 2,400 samples could never be loaded into that cluster.

**Cause.** The new cluster had claimed the empty prefix and saved itself there. Nothing compared the lineage of the backup with the name of the cluster.

**Fix.** That restore is refused and changes nothing, so it can be run again once the mount is there.

**Test.** `TestAClusterDoesNotRestoreItsOwnEmptyBackup`.
