# `accept-loss` did not end a wait for a gateway that had seen later views than any map

**Found by** the model that tried to fix [the return of 0.4.0's deleted series](salvage-revives-deleted.md).

**How it showed.** The controller and the nodes went back to snapshots from before an upgrade, and the gateway had lost its saved map but not its file `acked`.
`accept-loss` succeeded, but the shards that had been written to stayed down. `status` pointed to `accept-loss`, which then found no loss. Removing `acked` ended the wait.

**Cause.** A node proposes no view whose epoch is not above a witnessed write's, since it takes its own map to be old. Here no later map was left, and the view that gave up the loss was still below that epoch.

**Fix.** The controller asks the gateways that are up, and stores that view above the epochs that they have seen. The leap for each ballot is added after that, so a later ballot's rival still wins. No format changes.

**Not chosen.** Letting a view that gives up overrule the witness. Epochs would then be used twice, and a receipt's position would no longer tell whether a log has a deletion.

**Cost.** `accept-loss --yes` waits up to 5 s for a gateway that hangs. One that is silent then is passed over, and can still object later.

**Tests.** `TestALossIsAcceptedIfOnlyAWitnessKnowsTheLatestViews` on real processes, and `TestAViewThatGivesUpPassesTheEpochsThatGatewaysHaveSeen`.
