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
The fix stays, since the old bug took only one machine. `TestKnownMostNodesWrongClocksOverruleARightGateway`.

**Tests.** `TestOneRightClockOfTheGatewaysAndTheNodesDropsNoSample` and `TestAKeeperCorrectsOnlyAClockThatTheNodesContradict`.
