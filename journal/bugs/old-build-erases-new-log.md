# Starting 0.2.0 on upgraded folders erased their logs

**Found by** the second model that tested the operator's tools.

**How it showed.** After a rollback of over two minutes and a return to the new build, 5,000 acknowledged samples were gone from all three copies, and queries got 200.

**Cause.** The new versions of the log's entries and the checkpoint's state lie inside files whose own versions had not changed. 0.2.0 took them for damage, and trimmed the log.

**Fix.** The first start raises the version of `identity`, which both releases read first, so they exit and touch nothing. That start needs room for one small file.

**Test.** `TestTheReleasesRefuseAFolderThatThisBuildHasOpened`.
