# `bucket sync` hung after a change of primary

**Found by** `TestAClusterOfAnotherSizeIsRestoredFromS3`, once, in CI. Nothing was lost.

**How it showed.** A sync just after a restart neither returned nor named a problem for 150 s.

**Cause.** A primary saved a manifest that awaited the other shards of a widened metric, and then ceased to lead. Only a further manifest settles that.
The new primary's checkpoint was older than the manifest, so it had nothing to save. And it took no checkpoint, since the manifest's position was all that the sync wanted.
By the code, it would have gone on at its next regular checkpoint, up to 12 minutes later.

**Fix.** A primary checkpoints at once if the head awaits other shards and is ahead of its own last checkpoint.

**Wrong guesses.** A slow S3 server, and then a starved machine. All of 78 runs passed: 32 plain, 10 with up to 200 ms added to each request, and 36 on two crowded cores.
The missing part was a change of primary in the middle of the sync.

**Test.** `TestANewPrimaryCheckpointsToSettleTheFormerOnesManifest`, of the decision alone. With that delay, and a node paused for 2 to 6 s during each sync, 4 of 28 runs hung before the fix and none of 42 after it.
