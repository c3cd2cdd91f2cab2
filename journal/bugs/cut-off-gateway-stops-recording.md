# One cut-off gateway stops all recording

**Found by** the model that tested rules. Healthy gateways waited for an ended series.

**Cause.** Any gateway's failed writes were an outage for all, and markers were seen for only 5 minutes.

**Fix.** If the stuck gateway is out of service, the others probe every shard themselves. A subquery finds older markers. That first [left a dip](cut-off-gateways-sender-dips.md) for a sender that uses only the cut-off gateway.

**Tests.** `TestAGatewayThatIsCutOffFromSomeShardsMakesNoOutage`, `TestAStaleMarkerCountsForAWholeOutage`.
