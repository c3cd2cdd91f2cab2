# A returning node gave up the last copy for a stub

**Found by** a model that followed up leads about the bucket.

**How it showed.** The node caught up by copying a peer's checkpoint, whose remote object was missing. All 4,800 samples were then gone.

**Cause.** A copy drops the files that share entries with a peer's remote ones, without reading the bucket.

**Fix.** Those files stay beside the checkpoint until the node has read the objects back. If one is lost, the node [rebuilds](lost-object-not-saved-from-replica.md) the file from them, provided that the count of samples equals the stub's.

**Not chosen.** Reading the objects during the copy. No node could then catch up while the bucket is down.

**A copy that had missed a deletion** was still dropped, since it could give a wrong answer. Now it is kept too, and each stub has a digest of each series.
A file is rebuilt only if every series matches, after leaving out some subset of the deletions' ranges. So the donor's history no longer matters.

**Options that lost.** A count cannot tell a deleted and rewritten sample from the old one. Remembering each deletion's selectors would keep deleted label values in the bucket.
One digest for the whole file cannot say which series a deletion took.

**Cost.** 8 bytes for each series of a stub, and the primary decodes each object once when it makes it. In one run on a busy machine, that took 0.16 s for 4 million floats, beside 0.35 s for their merge.

**What cannot be mended.** A late sample that only the lost object had is gone. The node keeps its files and names such a series, and rebuilds the rest once that is deleted.
A series also fails to match if the donor has applied a deletion of a part of it that the object predates. Stubs from 0.4.0 get digests when they next merge.

**Test.** `TestAReturningReplicaThatMissedADeletionKeepsTheLastCopy`, `TestALastCopyThatLacksASeriesServesOnceThatIsDeleted`, `TestRecoveredFilesMatchTheModel`, `TestAReturningReplicaKeepsTheLastCopy` and `TestAReplicaThatMissedASampleRebuildsNothing`.
