# `accept-loss` brought deleted samples back

**Found by** a model that tested replication. The only copy left was of a node that had been down during a deletion, and 43,920 deleted samples were in answers again.

**Cause.** Only the shards' logs recorded a deletion.

**Fix.** A gateway keeps a receipt of each deletion, with the position at which each shard committed it. The views after a loss name the end of the log that the shard goes on from, and allow no read or write.
The primary asks every gateway for the deletions after that end and logs them, and only then proposes an ordinary view. All that the old log holds was written before them, so nothing else goes, and a new primary may do it all again.
The script gets 0 samples back.

**Not tried.** Keeping deletions in the map: each would need a controller, and a position for every shard would go to every member. Having the command send them again: queries would see the samples meanwhile, and new writes would be deleted.

**A second fix.** A receipt was on one gateway, whose folder may well be on one of the lost machines. From level 2 a deletion gives its receipt to every gateway that is up before it is answered.
Each gateway also offers all that it has to any peer process that it has not served yet, so the record outlasts gateways that are replaced in turn. A peer that hangs holds a deletion up until it is marked down, or for 5 s.
`TestADeletionOutlastsALossAndItsGateway` and `TestADeletionOutlastsGatewaysThatAreReplacedInTurn`.

**What is left.** If all gateways lose the record together, as well as the shard's newer copies, nothing tells this history from one without the deletion. Nor does 0.2.0 keep receipts.
The command says so before and after it acts.

**Tests.** `TestAnAcceptedLossBringsNoDeletedSampleBack` and `TestKnownALossUndoesADeletionThatNoGatewayRemembers` in e2e, `TestAGatewayNamesTheDeletionsThatALogLacks` in internal/write/route, and a check of every read and write
in `TestRandomFaultsWithAcceptedLosses` in internal/write/sim.

**Cost.** A small file and its syncs for each deletion. After a loss, shards wait a second or two longer, and for any gateway that is down, until it is decommissioned or [a day has passed](accept-loss-forgets-down-gateway.md).
