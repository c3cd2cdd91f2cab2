# With a bucket, a salvage brought deleted series back

**Found by** the model that tested [the salvage of an unsaved move](loss-waits-for-unsaved-move.md), which had caused it.

**How it showed.** A metric was widened while the bucket refused uploads, and some series were deleted. Two nodes went back to snapshots, and one was emptied. After `accept-loss`, queries showed the deleted samples in 6 of 7 runs.

**Cause.** An old shard that goes back unnoticed repeats no deletions, but its word that it kept the series let the new shards go on. That is inferred from the code, and from the fix's effect.

**Fix.** A keeper counts only if a loss of its shard has been accepted since its last save. Otherwise the new shards wait, as they did before. Then 0 of 7 runs showed deleted samples.

**Cost.** In 6 of those 7 the query got 503. The way on is a restore.

**Not chosen.** Demanding a view that gives up. The keeper may have gone on before the new shard looks.

**What is left.** The check guards only series that the bucket has on the old shard, so with no bucket there is none. A whole fix has every keeper repeat its deletions, which was not built.
`TestKnownALossUndoesADeletionIfTheOldShardsGoBackUnnoticed` shows it on real processes. The controller goes back with the nodes while the gateway stays up, so only the four new shards wait, and all 10 deleted series return.
With the nodes alone put back, all eight shards waited and nothing returned, in 2 of 2 runs.

**Test.** `TestAKeeperCountsOnlyIfItRepeatsItsDeletions`.
