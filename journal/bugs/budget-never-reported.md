# After a restart, the planner could wait for ever for a node's budget

**How it showed.** `TestMissesCountThoughEveryProcessIsKilled` hung in 15 of 30 runs of a model's check. The query had missed three times, and got no summary.

**Cause.** A node joins before it sets its hooks. If it reached the leader first, its one full report had no telemetry. Later reports were sent only when something changed,
and a node with no summary has nothing that changes. With no budget from any node, the planner adds nothing.

A second race usually hid that. The keeper's first tick raises the budget by the spare memory. If that came after the hook had read the budget, it counted as a change.
So the test failed where the keeper's goroutine found an idle core, and passed on crowded ones.

**Fix.** "member: begin telemetry in full, whenever its source is set". Since the [census](../census.md), a node also sends its totals every second.

**Check.** Runs that hung, ten at a time on three or four cores:

| | before the fix | with it |
|---|---|---|
| as it is, on busy cores | 0 of 30 | 0 of 30 |
| 3 s of delay between joining and opening the shards | 0 of 30 | 0 of 30 |
| `GOMAXPROCS=32`, on otherwise idle cores | 1 of 30 | 0 of 30 |
| 3 s of delay just before the hooks are set, which loses both races | 10 of 10 | 0 of 30 |

We had expected the second row to hang. That it did not led us to the second race.

**Test.** `TestTelemetryThatBeginsAfterTheFirstHeartbeatsBeginsInFull`.
