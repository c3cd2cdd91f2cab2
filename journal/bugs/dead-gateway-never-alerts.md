# No alert fired for a dead gateway

**Found by** the model that tested the operator's tools.

**How it showed.** A killed gateway left discovery after three minutes, and `TidemarkMemberDown` waits for five.

**Cause.** Discovery listed the map's members, and the leader takes out one that has been silent for `--rebuild-after`. A dead node whose shards are rebuilt quickly had the same fault.

**Fix.** The map keeps the whole record of such a member, and discovery and `status` show it for a day, or until it returns, is decommissioned or another has its address.
Keeping it as a member was the report's hint. I did not take it, since the planner waits for every gateway's report before it recalls idle times.
The cost is a longer map where many members die, and a day of alerts for one that was shut down without a decommission.

**Test.** `TestAMemberThatIsTakenOutIsDownUntilItIsDecommissioned`.
