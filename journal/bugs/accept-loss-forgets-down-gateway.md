# After a loss, shards did not wait for a gateway that had been down for three minutes

**Found by** the model that tested the changes to replication. It was a gap in [accept-loss-undoes-delete](accept-loss-undoes-delete.md).

**How it showed.** 600 of 600 deleted samples came back, although the gateway that had deleted them returned with its receipt.

**Cause.** A gateway that is down for `--rebuild-after` leaves the map, and only those in the map were asked.

**Fix.** Shards also wait for the gateways that `status` lists as missed, which it does for a day.

**Test.** `TestAShardWaitsAfterALossForAGatewayThatWasTakenOutForBeingDown`, which fails without that.

**Cost.** After a loss, the operator must start or decommission those too.
