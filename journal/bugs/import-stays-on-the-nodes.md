# An import beside live writes stayed on the nodes, and filled their disks

**Found by** a model that tested the operator's tools.

**How it showed.** With `--local-retention 15d`, remote write began, and then month-old history was imported. At most 5% of it left the nodes. On disks of 64 MiB the import stuck at two thirds, and live writes got 503 for up to 127 s at a time.

**Cause.** A checkpoint packs old and live samples into one file, and a file left only when its newest sample was old.

**Fix.** The primary offers the old part of a wide file, and each replica keeps the rest. While such files take more of a disk than is left, old samples wait, so a slow bucket does not stop live writes either. It needs no new format. See [the decision](../dividing-wide-files.md).

**Tests.** `TestImportedSamplesLeaveTheDiskAndLiveOnesStay` reads every sample back, through changes of primary, a restart and both kinds of restore. `TestImportedSamplesLeaveADiskThatTheyHaveFilled` has no room to spare.
`TestDividedFilesMatchTheModel` and `TestRebuiltPartsOfFilesMatchTheModel` add deletions, crashes, copies and lost objects. `TestOldSamplesWaitForTheBucketAndLeaveTheRoomToLiveOnes` has no bucket at work.
