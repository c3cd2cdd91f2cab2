# A node that was away while a deletion freed full disks never rejoined

**Found by** the model that tested replication. It also found that the deletion itself was refused at its first try in 3 of 7 runs, although every file fitted. Both came with [delete-on-full-disk](delete-on-full-disk.md).

**Cause.** Only the gateway went piece by piece. The returning node replayed every shard at once, kept what each had rewritten, and tried for ever. And the gateway waited for room only after a piece had succeeded,
while a failed try's files take a moment to go too.

**Fix.** A replica that has failed at a deletion for 5 s deletes that shard and copies it, if the view goes on without it on two nodes that are up. The gateway waits 5 s after the first failure, and 1 s after each halving.
The script's node rejoined all 16 views, and 4 of 4 deletions worked at the first try.

A deletion that has no room at start-up no longer stops the start, and is taken up by the shard's first task. No test covers that.

**What lost.** Replaying one shard at a time. No checkpoint comes between the pieces of one task, so a whole shard's rest would have to fit.

**Tests.** `TestAReplicaThatCannotReplayADeletionCopiesItsShard` in internal/write/host, and `TestADeletionWaitsForTheRoomThatItsFirstTryTook` in internal/write/route.
Each fails with its part of the fix switched off. The second did not at first, since the pauses between pieces outlasted its 2 s. It now also has a case of 4.5 s.

**Cost.** A whole copy of each such shard.
