# Shards waited after `accept-loss` for a move that the bucket lacked

**Found by** the model that checked the bucket.

**How it showed.** A metric was widened while the bucket was down, and then all disks were lost. Its new shards stayed down.

**Cause.** The wait guards the bucket's copy on the old shards, and was older than [the salvage](loss-drops-widened-history.md), which can now use that copy.

**Fix.** A new shard goes on if every old shard is sure to be a keeper: no member's copy has given the metric up, and one keeps it, or will load a head that has it.
Heads alone cannot tell, since a surviving copy may have dropped the metric after its last save. So the shard asks those members.

**Cost.** While a shard waits, it reads the old shards' heads every second. After a metric's second move, that is all shards' heads.

**Test.** `TestALossDoesNotUndoAMetricThatWasSavedBeforeItMoved`, with a deletion after the move.

**What is left.** If the old shards survive, only the bucket has the history. A fix needs a keeper that is loaded from a manifest beside the live shard, and repeats later deletions. That was not built.
After two unsaved moves, a keeper might have only its cell of the first. Both cases wait, and a restore loses nothing that was saved. `TestKnownAMovedMetricThatOnlyTheBucketHasKeepsItsShardsDown` shows the first.
