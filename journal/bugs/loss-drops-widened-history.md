# `accept-loss` dropped a widened metric's whole history

**Found by** a model that tried other testers' leads.

**How it showed.** Nodes were put back from copies made before a move. All 7,200 samples of that metric were gone, and `status` passed.

**Cause.** A shard that was behind the map's grid adopted it. A source then dropped the metric, whether or not any target had it.

**Fix.** A salvage, at level 2. A shard with old series keeps them, hidden. A member of the grid that lacks its copy takes writes at once, and copies its cell from every such keeper before it answers or takes a deletion.
A keeper drops its series only after every member has said that it is done. After two moves a shard can be both, and then drops only the other cells.

Deletions since the move went only to the new shards. So while a shard repeats its own lost deletions, it also repeats those that pinned a later grid, narrowed to that metric.

**Options that lost.** Going back to the old placement would drop what surviving targets have. Waiting and naming the metric leaves the operator no way to get the history. Neither was built.

**What went wrong.** The first version passed the stores' test and two tests of clusters, and still lost nearly everything in the original case. A reply that was pending but not OK was left off the wire, so keepers took every member for done.
Short histories were copied before that mattered. The test of a salvage that cannot go on now holds one up.

**Cost.** Queries and deletions that allow the metric wait for the copy. After a metric's second move, they also wait for every shard to be available. `widen --cancel --yes` ends the wait. It first needed no `--yes`, until the model that tested the operator's tools saw that a harmless command could so give up history.

**What is left.** If only the bucket has the old shards' series, the new shards [still wait](loss-waits-for-unsaved-move.md). If all copies of an old shard go back and nothing notices, it repeats no deletions, so samples that were deleted after the move can return.

**Test.** `TestAMetricIsSalvagedFromTheShardsThatItHasLeft` puts real stores back to random steps of up to three moves, and passed 1,500 seeds. `TestAnAcceptedLossKeepsHistoryFromBeforeTwoMoves` and `TestASalvageThatCannotGoOnWaitsForTheOperator` run clusters. `TestAnAcceptedLossBringsNoReleasedMetricBack` had expected the loss, and now demands the history.
