# After a restart on disks with no byte free, queries are refused

**Found by** a model that fixed deletions on full disks, by reading. On real processes, three nodes were killed and another program filled their disks of 64 MiB. Queries then got 503 after 10 s, and `status` named the disks.
Once the filler was removed the answers were right. That was so with a deletion just before the kill and, against the first guess, without one too: two runs of each.

**Cause.** A restarted replica answers once a task has brought its store to the end of its log. The entry that opens the first new epoch cannot be logged, and the disk's one loop waits on it, with the other shards' tasks behind it.
A deletion that no checkpoint has yet must also write its files again, and until then the store has the deleted samples.

**Options.** Samples do not bring a disk there, since a sixteenth is kept free. Three ways were weighed:

- Room that is set aside for opening entries. Failovers on the full disks would use it up before the restart.
- Opening no epoch while a member is full. That changes when members are dropped, and takes a real write to know.
- Letting tasks without entries pass a log that is stuck. That is the likeliest, but the flow control between peers rests on Works that finish in order.

None helps with a deletion, for which the store would have to read rewritten files from memory.

**Fix.** The first way, with a rule for when the room is spent. A node keeps a file of up to 16 MiB, and frees pieces of it only when a write lacks room while the node is in the view of a shard for which it cannot answer.
So samples and failovers on a full disk use none of it.

**Why the third way lost,** unbuilt. After disks have filled, the members' logs often differ by their last writes. The shorter ones must log those before they are trusted, and a read needs two trusted members.

**Cost.** That much disk on each node.

**What is left.** A deletion whose rewritten files are larger than the ballast. The ballast is also finite: on real disks of 64 MiB with 16 shards, each restart took 64 KiB of its 1 MiB.

**Tests.** `TestShardsThatRestartWithNoRoomForTheirLogsAnswer` and `TestANodeWhoseShardsAnswerKeepsItsBallast`. `TestKnownAShardThatRestartsWithNoRoomForADeletionDoesNotAnswer` and `TestKnownAShardThatRestartsWithNoRoomForItsLogDoesNotAnswer` show what is left.
