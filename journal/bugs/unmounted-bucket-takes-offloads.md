# Nodes on one machine gave up samples to a bare mount point

**Found by** a model that tested the fixes of moves and the bucket.

**How it showed.** The machine restarted without the `file://` bucket's mount. `sync` passed, and old samples left all nodes. Once the mount was back, it hid their only copy.

**Cause.** Nodes only compared their folders with each other's, and all saw the same wrong one.

**Fix.** From level 2 the map names the folder's identity, and a node uses no other. The map takes the first that most of three nodes see. `sync --overwrite` replaces it, unless one of those three still sees it. A takeover sets it, and another URL clears it.

**Test.** `TestOnlyAnOperatorTakesABareMountPointForTheBucket`.

**An option that lost.** Asking the operator at every change would stop the saves after a folder is deleted by mistake, which an older test forbids. So a running node may replace the folder if the device number is the one on which it last saw it, and `--local-retention` has never been set. A bind mount of the same disk that is taken away passes for that, and the nodes then still have all samples.

**Cost.** The first save in a folder needs a leading controller. A replaced disk needs `sync --overwrite`. Each save makes one more `stat`.

**What is left.** A mount that all nodes lack when the URL is first used cannot be noticed. Level 1 has no such record. `TestKnownABareMountPointCanPassForTheBucket` shows both.
