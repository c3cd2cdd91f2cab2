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

## Misses that only a lost gateway and a lost leader knew (k23-misses-lost)

A gateway gives each digest's needs to two nodes, in different zones if it can. They repeat them to a new leader as the gateway would, and the digest's date makes each count once.
`TestMissesOutlastBothTheirGatewayAndTheLeader`, and on real processes `TestMissesCountThoughTheirGatewayIsLostAndTheLeaderChanges`.

Hashes in the leader's notes were put aside unbuilt: by estimate 240 KB in the log every 5 s at full load. Another gateway as the keeper would not help a cluster that has one.

**Cost.** Two more calls a second from a gateway that has misses, and up to 8 MiB on a node. Telemetry is version 6, so the misses that an earlier build saved are ignored.

**Still open.** A killed gateway's last second is in no digest: `TestKnownAKilledGatewayLosesTheMissesOfItsLastSecond`. What is left is then the same as if it had seen no miss, unless each
answer waited for a copy. The copies are in memory, so they also go if both nodes restart in those five minutes.

## A parameter's new value (k23-new-parameter)

It is a new leaf, which missed until the next version had warmed it. The query now also earns a summary of its samples, which it keeps alive with no hit. While a value's own summary is not
attested, that one answers. It counts as saving next to nothing, so it is the first to go from a full budget. `TestAParametersNewValueIsAnsweredFromASummary`.

**Cost.** One more summary, of raw samples, for each such query. One or two rounds of attestation for a request whose values have not been answered from their own summaries yet.

**Still open** where the samples would take over half of a query's memory: `TestKnownAParametersNewValueMissesWhereItsSamplesAreMany`. The gateway would have to fetch them all,
where the exact path sends it one series for each group. Shards that evaluate a window function over a summary of samples would close it. That was not built.
