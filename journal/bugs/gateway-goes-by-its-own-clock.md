# One gateway's wrong clock dropped samples and changed answers

**Found by** the model that tested the core. 0.4.0 has both.

**How it showed.** After two days of downtime, a gateway booted with the time at which it had stopped. It gave 150 of 150 present samples 400, as too far in the future, and passed `/-/ready`.
And on a gateway whose clock was an hour off, `up == 0` with no `time` was empty.

**Cause.** Writes corrected the machine's clock only by `Map.Clock`, which the slowest machine holds back. Queries did not correct it. [The agreed clock](../one-clock.md) served only rules and tenants.

**Fix.** A sample's time is refused for good only if both the machine's clock and the agreed one say so. What defaults to the present takes the agreed clock if the machine's is 10 s from it: instant queries, plan commands, `cardinality`, `tenants costs`, a backup's date and a deletion's `sent`.

| option, reasoned and not built | why not |
|---|---|
| the agreed clock alone for writes | When a cluster that was founded under a future date is set right, gateways first, present samples would get 400 as too old. |
| the agreed clock alone for queries | It can be a little behind, and would miss a sample that a client on that machine has just written. It also stands still while a machine is suspended. |

**Cost.** Requests that come just after a clock's step wait for the nodes' readings, for at most 2 s.

**Open, and caused by this fix.** If most nodes' clocks are wrong alike, a right gateway answers for their time. The model that tested the fix found that. The members read the same as when the gateway and the other nodes are wrong alike, so the vote cannot tell. The senders' timestamps could, and that is untried.

**The second fix.** While the two clocks are over a minute apart, an undated query is answered for the nodes' time only if the gateway's freshest recent write is within a minute of it. Otherwise it gets 503.

| option, reasoned and not built | why not |
|---|---|
| take the clock that the newest stored sample is nearer to | In the very case above, the gateway boots with the time at which everything stopped, and so does the newest sample. One wrong clock would give wrong answers again. |
| take the gateway's clock if its writes agree with it | The senders' backlog passes through that same time, so it would be wrong for some seconds. A refusal never is. |
| judge every difference of 10 s | Senders lag by that much, so a gateway that drifts by 15 s would refuse. |

**Its cost.** A gateway with a wrong clock that takes no writes now refuses undated queries, which it answered rightly before. Grafana always gives a time. `TestThePresentIsInDoubtUnlessSendersBearTheNodesOut`.

**Tests.** `TestOneRightClockOfTheGatewaysAndTheNodesDropsNoSample` and `TestAKeeperCorrectsOnlyAClockThatTheNodesContradict`.
