# One cut-off gateway stops all recording

**Found by** the model that tested rules. Healthy gateways waited for an ended series.

**Cause.** Any gateway's failed writes were an outage for all, and markers were seen for only 5 minutes.

**Fix.** If the stuck gateway is out of service, the others probe every shard themselves. A subquery finds older markers. The cost: rules no longer wait for a sender that uses only the cut-off gateway, as they never did for a dead one's.

**Tests.** `TestAGatewayThatIsCutOffFromSomeShardsMakesNoOutage`, `TestAStaleMarkerCountsForAWholeOutage`.
