# One clock

**The problem.** Rules took the median of the gateway and four random nodes. Tenants' retention took the leader's median of all nodes. The bucket's horizon took the primary's own time.
One machine could move each: see [wrong-machine-clock](bugs/wrong-machine-clock.md), [clock-step-replays-alerts](bugs/clock-step-replays-alerts.md),
[wrong-clock-hides-tenant](bugs/wrong-clock-hides-tenant.md) and [wrong-clock-empties-nodes](bugs/wrong-clock-empties-nodes.md).

| option, none of them measured | outcome |
|---|---|
| `Map.Clock` for everything | It moves once a minute, stands still without a controller, and lags for as long as a downtime lasted. Rules need the second. |
| The leader's correction for everything | Rules must run with no controller, and it ignores errors under 30 s. |
| A median with one vote for each machine | With one of three down, the two that answer tie, and a median must pick one. |
| A monotonic clock that moves only as far as most voters ask | Chosen. A tie leaves it running. |

**The rule.** The present is `clock.Clock`, for the leader and for each gateway. Zones have equal votes, which their machines share, and a move takes over half of all. [A vote in two tiers failed](bugs/clock-vote-lets-a-minority-win.md). A step that cannot be undone takes `Map.Clock`.
`DueHorizon` takes the map and no time, so a local clock cannot be passed to it. `TestNoLocalClockDatesAStepThatCannotBeUndone` lists every function that makes a date in the packages that hold data, each with its reason, and fails on a new one.
It does not follow a date from one function to the next. Writing the list found one step: the leader's own clock dated an upgrade from 0.3.0 for good. The nodes' does now (`TestAnUpgradeIsDatedByTheNodes`).
The quotas were also the one register whose version took the gateway's own clock. No harm of that was shown.

**A start in a tie.** A gateway that starts while one of three machines is wrong and another is down cannot tell the time. At first it kept its guess, and [that was wrong](bugs/gateway-serves-by-guessed-clock.md).
Now it runs no rules until the tie ends, and tenants' retention goes by `Map.Clock`.

**Cost.** A gateway asks up to 15 nodes every 10 s, where it asked four. After downtime, samples leave the nodes later, as they expire later.
