# A new cluster restored its own empty backup

**Found by** a model that tested the bucket.

**How it showed.** With the bucket not mounted yet, `restore` exited with 0, and the real backup's 2,400 samples could never be loaded into that cluster.

**Cause.** The new cluster had claimed the empty prefix and saved itself there. Nothing compared the lineage of the backup with the name of the cluster.

**Fix.** That restore is refused and changes nothing, so it can be run again once the mount is there.

**Test.** `TestAClusterDoesNotRestoreItsOwnEmptyBackup`.

**Two failed attempts.** With the refusal alone the script passed, but the second restore failed: the new cluster wrote `alive` into the mounted folder, and took that for the old one's. Stopping its beats during the restore passed 20 runs, and then failed once in CI, by the code through a beat that was still on its way.
A beat now names its cluster. `TestAnHeirsOwnLateBeatDoesNotStopItsTakeover` forces that order.
