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

So no fix is possible for a cluster that goes back unnoticed before its upgrade is finalized: `TestKnownAnEarlierReleasesDeletionDoesNotHoldAnOldShardBack`.

**The third fix** is for a later loss. Once the upgrade is finalized, a gateway logs an empty entry on the old shards for 0.4.0's receipts, witnesses it, and keeps its positions in a supplement that all gateways get.
It does so only if the map has the receipt's move, which rules out the second history. An old shard whose log ends before that entry waits for `accept-loss`.
It then repeats the deletion only if its own state is from before the move, since a second move may have brought it later samples.

Each row is one run on real processes. 0.4.0 widened a metric and deleted 300 samples, and after the upgrade all but the gateway went back to snapshots.

| case | before the fix | with it |
|---|---|---|
| the gateway has its saved map | 0 samples back | 0 |
| it has lost that | 300 back | 0 |
| likewise, and the snapshots are from after later writes and a second move | not run | 0 back, 0 lost |
| likewise, and the cluster also went back before the upgrade and took writes | not run | no supplement is made, and 0 are lost |

**A wrong guess** was that every such loss shows it. An upgrade's restarts change all views, so any map from after it tells that the old shards have gone back.

**The first try** turned the second row into an outage that `accept-loss` did not end. Any write after the upgrade did the same, so that was [another bug](witness-outlasts-every-map.md).

**A bug that it caused.** The model that tested it undid a move, wrote the series again, and widened twice more. A later generation passed for a descendant of the receipt's move, and a loss deleted all 10 later samples.
A supplement is now made only if the map's grid is that very one: `TestALaterMoveJustifiesNoSupplement`. So a metric that moves again before the upgrade is finalized gets none.

**Open,** and older. A loss itself makes that guess, and lost those 10 samples where the gateway had kept its map. Grids do not name their ancestors, so the two cases look alike, and the other guess would revive
deleted series after every second move. Nothing else was tried. `TestKnownTwoMovesAfterAnUndoneOneBringItsDeletionBack`.

**Not chosen.** Recording the new positions as commits of the deletion. A shard would repeat it whatever its state, and take samples that a second move had brought.

**Cost.** A gateway reads each receipt once after it starts. A supplement needs the old shards to be up, and is tried every 5 s until they are. It does not cover a source that has yet to release by then, and goes back to between the entry and its Release.

**Tests.** `TestALossUndoesNoDeletionIfTheOldShardsGoBackWithTheController` and `TestALossUndoesNoDeletionOfAnEarlierRelease` on real processes, `TestASupplementHoldsAnOldShardBackUntilItHasRepeatedTheDeletion`, `TestAKeeperGivesOutNothingThatWasDeletedWhileItKeptIt` and `TestAGatewayWitnessesTheDeletionsOfOthers`.
