# After `accept-loss`, a gateway could not read a metric whose move only it remembered

**Found by** the model that tested losses after a move. 0.4.0 has it too.

**How it showed.** A metric switched while the controller was down, the nodes went back to before the move, and the loss was accepted. Its queries got 503 until the gateway restarted, while `status` passed.
The restart looked like a cure, but the answer then had 2,400 samples for 1,740: those deleted after the move were back.

**Cause.** Only nodes reported grids to the controller. The gateway kept routing by a grid that neither the map nor any shard had. And the old shards took the move for undone, so they repeated no deletion that pinned it.

**Fix.** From level 2, a gateway reports every grid that it routes by and its map lacks. The usual [salvage](loss-drops-widened-history.md) follows. At level 1 that would make the old shards drop the metric, so it reports none.

**An option that lost.** The gateway could forget the grid. That does what the restart did, and turns a refusal into a wrong answer.

**Cost.** A look at the grids for each report.

**Test.** `TestAGatewayReadsAMetricWhoseMoveOnlyItRemembers` and `TestALossUndoesNoDeletionAfterAMoveThatOnlyAGatewayRemembers`. A first version put the controller back with the nodes, and did not show it.

**A second fix.** Gateways keep such a grid only in memory. If they too restarted before the controller was back, the samples that were deleted after the move returned.
A deletion now [goes to the old shards too](salvage-revives-deleted.md), so they repeat it by its position, with no grid. `TestALossUndoesNoDeletionAfterAMoveThatNobodyRemembers` shows it.

**An option that lost,** unbuilt. The grid could be saved with the deletion's record. A gateway that returned much later would then revive a move that the cluster had long gone on without.
