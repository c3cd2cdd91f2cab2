# Shards waited after `accept-loss` for a move that the bucket lacked

**Found by** the model that checked the bucket.

**How it showed.** A metric was widened while the bucket was down, and then all disks were lost. Its new shards stayed down.

**Cause.** The wait guards the bucket's copy on the old shards, and was older than [the salvage](loss-drops-widened-history.md), which can now use that copy.

**A first fix.** A new shard goes on if every old shard is sure to be a keeper: no member's copy has given the metric up, and one keeps it, or will load a head that has it.
Heads alone cannot tell, since a surviving copy may have dropped the metric after its last save. So the shard asks those members.

**Cost.** While a shard waits, it reads the old shards' heads every second. After a metric's second move, that is all shards' heads.

**Test.** `TestALossDoesNotUndoAMetricThatWasSavedBeforeItMoved`, with a deletion after the move.

**What that left.** The shards still waited if the old ones had survived, had gone back unnoticed or had saved the switch, and after two unsaved moves.

**The second fix.** A member no longer asks whether the keepers will suffice. Before it ends its salvage, its primary opens the bucket's copy of each former shard in a private store, repeats the deletions that came after it, and gathers from that too.
The bucket keeps those copies for as long as a member is gathering. That replaces the first fix's question to the nodes. It rests on [deletions having a position on the old shards](salvage-revives-deleted.md).
A grid that only the bucket knows of is reported to the controller first.

**Its cost.** Each new shard downloads each such copy, one at a time on a node, without the samples that had left the nodes. A copy is passed over if a keeper is sure to have as much.

**Tests.** `TestAMovedMetricThatOnlyTheBucketHasComesBackWithoutWhatWasDeleted` and `TestALossDoesNotUndoAMetricThatWasSavedBeforeTwoMoves`.
