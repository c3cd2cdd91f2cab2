# Nodes on one machine gave up samples to a bare mount point

**Found by** a model that tested the fixes of moves and the bucket.

**How it showed.** The machine restarted without the `file://` bucket's mount. `sync` passed, and old samples left all nodes. Once the mount was back, it hid their only copy.

**Cause.** Nodes only compared their folders with each other's, and all saw the same wrong one.

**Fix.** From level 2 the map names the folder's identity, and a node uses no other. The map takes the first that most of three nodes see. `sync --overwrite` replaces it, unless one of those three still sees it. A takeover sets it, and another URL clears it.

**Test.** `TestOnlyAnOperatorTakesABareMountPointForTheBucket`.

**An option that lost.** Asking the operator at every change would stop the saves after a folder is deleted by mistake, which an older test forbids. So a running node may replace the folder if the device number is the one on which it last saw it, and `--local-retention` has never been set. A bind mount of the same disk that is taken away passes for that, and the nodes then still have all samples.

**Cost.** The first save in a folder needs a leading controller. A replaced disk needs `sync --overwrite`. Each save makes one more `stat`.

**While the map names no folder,** there was still nothing to compare with: at the URL's first use, and at level 1. Now a node gives no identity to a folder under a point that `/etc/fstab` lists and that is not mounted.
At level 1 with a local retention, it also gives none to a folder with no owner, since 0.4.0 has claimed the real one. A new bucket then needs `sync --overwrite` once.
The tests are `TestAListedMountPointIsNotTakenForTheBucketWhileItIsBare` and `TestABareMountPointIsNotTakenForTheBucketBeforeAnUpgradeIsFinalized`.

**What is left.** A mount that no table lists, and that all nodes lack at the first use, leaves exactly what a user of a plain local folder has. No rule can refuse one and take the other.
Refusing a folder on the node's own file system would refuse that ordinary use. The samples stay under the mount, and the node stops saving once it is there. `TestKnownAnUnlistedMountPointCanPassForTheBucket` shows it.
