# Repeated queries that missed more than promise 5 allows

**Found by** the model that listed the promises, in the manual and this journal. A sweep of the planner's model over habits, pauses and numbers of gateways then found the verbatim instants.
It found no late miss for an `@` that is still to come or for a time-shifted panel, which the list also named.

| case | cause | fix | test |
|---|---|---|---|
| every process is killed | a gateway saved its misses only at a clean stop | it saves them each second | `TestMissesCountThoughEveryProcessIsKilled` |
| over 34 days of a selector's samples | the leaf's step followed only what one step of the query reads | it follows the range too, up to a week | `TestSamplesOfAnyLengthGetASummary` |
| a query that passes a memory limit | its 422 was no demand | it counts for the leaves that aggregate; a summary of the others would return as much | `TestAQueryThatPassesALimitCountsForWhatASummaryMakesSmaller` |
| a rare verbatim instant, about now or still to come, on several gateways | only one gateway's own count could earn its fixed time | three requests of one time earn it on any gateways, and a time to come is asked for ahead | `TestARareVerbatimInstantMissesThreeTimesOnManyGateways` |
| a gateway's or the leader's clock is days off | each judged windows by its own clock | the leader tells each how far the median of the nodes' clocks is from its own, if by 30 s or more | `TestAGatewayWhoseClockIsDaysOffUsesSummaries`, `TestALeaderWhoseClockIsBehindGrantsPastTimes`, `TestEveryoneLearnsHowFarMostNodesClocksAreFromItsOwn` |

The clocks were tested piece by piece, and not on real processes.

**Cost.** A gateway with new misses writes and syncs a file once a second, at a megabyte a second at most. A query that is too large can start the warm-up of a summary that is too large, which the budget then stops.

## Still open

**Misses that only a lost gateway and a lost leader knew** (k23-misses-lost). If the gateway does not return, or had not saved them yet, the shape needs up to two more.
The counts would have to be in the leader's notes, where [every ad hoc query is a key](../planner.md#misses-across-leaders). Hashes would do there, since the third miss brings the leaf. By estimate that is 240 KB in the log every 5 s at full load, and it still loses the last 5 s, so it was not built. `TestKnownMissesAreLostWithBothTheirGatewayAndTheLeader`.

**A parameter's new value** (k23-new-parameter) is a new leaf, which misses until the next version has warmed it. Only a summary of all the selector's samples could answer at once.
Keeping one beside every such query would fill the budget with raw samples, so it is made only once the value has changed twice in half an hour. No other way was tried. `TestKnownAParametersNewValueMissesAgain`.
