# A test waited for stubs on a node that had replayed a log

**Found by** `TestOldSamplesLiveOnlyInTheBucket`, once, in CI. Nothing was lost.

**How it showed.** With the bucket down, a node with an empty disk never had the remote files.

**Cause.** The test assumed that the node copies a checkpoint. If its peers' logs still reach back to the start it replays them, gets local files, and rightly keeps those.

**Fix.** The test first waits until the logs have lost the first write. Its checks are the same.

**Wrong guess.** That a primary had made its files local again after the restart. All of 54 plain runs passed. With the test's first 15 s left out, 3 of 3 failed, and none of 3 with the wait.

**Test.** The same.
