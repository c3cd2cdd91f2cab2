# With a bucket, a salvage brought deleted series back

**Found by** the model that tested [the salvage of an unsaved move](loss-waits-for-unsaved-move.md), which had caused it.

**How it showed.** A metric was widened while the bucket refused uploads, and some series were deleted. Two nodes went back to snapshots, and one was emptied. After `accept-loss`, queries showed the deleted samples in 6 of 7 runs.

**Cause.** An old shard that goes back unnoticed repeats no deletions, but its word that it kept the series let the new shards go on. That is inferred from the code, and from the fix's effect.

**Fix.** A keeper counts only if a loss of its shard has been accepted since its last save. Otherwise the new shards wait, as they did before. Then 0 of 7 runs showed deleted samples.

**Cost.** In 6 of those 7 the query got 503. The way on is a restore.

**Not chosen.** Demanding a view that gives up. The keeper may have gone on before the new shard looks.

**What that left.** With no bucket there was no check. If the controller went back with the nodes, only the four new shards waited, and all 10 deleted series returned.

**The second fix.** The root was that a deletion left no trace on the old shards, so nothing could tell that they lacked it. It now goes to every shard that may have had the series.
The gateway is then a witness for those, its receipt has their positions, and they wait and repeat it like any other shard. No grid need be remembered.
Two gaps needed more. A source that has yet to release, or a keeper, would have passed over its hidden series, so a new section makes it delete them. And a gateway that is given a receipt now witnesses its positions, since an old shard may take no other entry.

**An option that lost,** unbuilt. Every keeper could repeat all pinned deletions before it gives out series. But one that went back unnoticed may have taken writes since, and those would go.

**Cost.** Such a deletion needs the old shards to be up, and after a second move all shards.

**What is left.** A deletion that 0.4.0 made has no position on the old shards. If they go back unnoticed, a sample there may be from before it or after, and nothing says which.

These two histories, which are reasoned and were not run, leave the same sample at the same position of the old shard, and the same receipt. The controller goes back with the nodes, and the gateways restart.

| history | the sample must |
|---|---|
| write, snapshot, move, deletion, back to the snapshot | go |
| snapshot, move, deletion, back to the snapshot, write | stay |

**Left to try.** That covers a cluster that goes back before its upgrade is finalized. For a later loss, a gateway could log an entry on the old shards for each of 0.4.0's receipts, and witness it, so that they do not go back unnoticed.

**Tests.** `TestALossUndoesNoDeletionIfTheOldShardsGoBackWithTheController` on real processes, `TestAKeeperGivesOutNothingThatWasDeletedWhileItKeptIt` and `TestAGatewayWitnessesTheDeletionsOfOthers`.
