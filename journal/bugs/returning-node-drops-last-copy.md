# A returning node gave up the last copy for a stub

**Found by** a model that followed up leads about the bucket.

**How it showed.** The node caught up by copying a peer's checkpoint, whose remote object was missing. All 4,800 samples were then gone.

**Cause.** A copy drops the files that share entries with a peer's remote ones, without reading the bucket.

**Fix.** Those files stay beside the checkpoint until the node has read the objects back. If one is lost, the node [rebuilds](lost-object-not-saved-from-replica.md) the file from them, provided that the count of samples equals the stub's.

**Not chosen.** Reading the objects during the copy. No node could then catch up while the bucket is down.

**Still open.** A copy that has missed a deletion or a late sample of those times is not used, since it could give a wrong answer.

**Test.** `TestAReturningReplicaKeepsTheLastCopy` and `TestAReplicaThatMissedASampleRebuildsNothing`.
