# Seven caveats that the manual has gained since 0.2.0

One row of the known issues listed them all, with no test. Each was compared with the promises. Two are bugs. The others stay in [Limits](../docs/limits.md) and [Guarantees](../docs/internals/faults.md#where-tidemark-waits).

| caveat | verdict | test |
|---|---|---|
| A write's 15 s leave out its upload. | The promise is about what a shard or the gateway cannot take. A sender on a slow link would otherwise get 503 at every try, and never deliver that batch. | `TestABodyMayTakeLongerThanTheShardsMay` |
| A backlog at the series limit gets 503. | That is itself promised. Taking it passes the node's memory, and 400 loses samples that would have fitted on time. | `TestABacklogOfShortLivedSeriesWaitsForRoom` |
| Ended series can keep their place for 15 minutes. | 0.2.0 retired them all after 2 when room was short. A silent sender may only be away, and it is promised that the limit retires no series that is still being sent. They still stop counting within 5 minutes. | `TestOnlySeriesThatAreOverRetireEarly` |
| A node that was given full shards may not let a large metric double. | [A bug](bugs/full-shards-stop-a-large-rollout.md), with its own row. | `TestKnownANodeThatGetsFullShardsLetsNoLargeMetricDouble` |
| A restarted shard waits 10 s for a gateway that is down. | That is itself promised. Nodes whose disks have all gone back look like nodes that have only restarted, and only a gateway knows better. One that is down looks like one that is starting. | `TestShardsWaitForAGatewayThatStartsAfterTheirNodes` |
| A member that restarts with no controller waits for its witnesses. | A bug with no fix, and its own row: it is promised to rejoin. But a plan version never reverts, even on an old disk, and a member cannot tell that its disk is old. Any two of eight witnesses may be all that know its version, so it must hear seven. | `TestKnownARestartWithNoControllerWaitsForWitnessesThatAreDown` |
| An error's text is cut at 16 KiB. | It loses only its middle, so it has the cause and the hint, as promised. The bound on memory needs a bound on replies. | `TestAnErrorReplyIsBoundedInSizeAndTime` |
