# An old snapshot needed objects that the bucket had dropped

**Found by** the model that checked the bucket.

**How it showed.** Folders were put back by over a day. Queries of old samples got 503, and `bucket sync --overwrite` failed.

**Cause.** The snapshot's stubs named objects that had since been merged and collected. The head had their samples, but was of a log that the shard had lost, so nothing trusted it.

**Fix.** Such a head is a donor, checked by [the stubs' digests](returning-node-drops-last-copy.md). An overwrite cannot succeed before that, so the merged objects outlast the need for them.
If the lost log deleted a series, its samples are nowhere. The node names it, and goes on once the deletion is repeated.

**Options that lost.** Keeping replaced objects for longer only moves the limit, and keeps deleted samples. Taking the head's samples unchecked would let replicas and cached results differ.

**Late samples.** The lost log may have merged some into a series. A digest is a sum of hashes, so one pass finds them if they are consecutive, as where a backlog has filled a hole: `TestAnOldSnapshotTellsItsSamplesFromALaterBacklog`.

**What is left.** Late samples in two or more holes of a series, or beside a deletion that spared it. Finding them is a subset sum, and a search over that many subsets would soon match 64 bits by chance.
`TestKnownScatteredLateSamplesKeepAMergedObjectFromServingAnOldSnapshot` shows that. A restore of the bucket loses nothing.

**Test.** `TestAnOldSnapshotFindsItsSamplesInMergedObjects` and `TestAnOldSnapshotWaitsUntilALostDeletionIsRepeated`.
