# Quotas and the series limit, checked

The model that tested wrote none of [the kept counts](series-counts.md) or [the headroom](quota-headroom.md). It tried to lose a sample, stall a write or get a wrong count through them.

## The promises

1. While a sender's series with no stale marker are at most twice its quota, and have not been above it for 15 minutes, every sample is stored. Late series have a bound of their own.
2. A series that got in is never put out.
3. Beyond that, only the metrics that grew get 400. Other metrics and rules share a further quarter.
4. No write of known series waits for a count, and a runaway gets a prompt 400.
5. At a node's limit, a backlog waits, and loses nothing that would have fitted on time.
6. `tenants` shows the true count.

## On real processes

Senders recorded each reply, and the samples that they had had acknowledged were compared with `count_over_time`. All ran on four cores of a busy machine. The figures are of the run after the last fix.

| load and faults | result |
|---|---|
| Three tenants and a pair that changes its replicas' names replace their whole quota of 200 every other scrape, markers last. A fifth has a runaway and an innocent metric that grows slowly. Nodes, gateways and then everything are killed, a node and a gateway are paused, and three metrics are widened. | All 80,075 samples are stored, the runaway's aside. The runaway has 250 series, and its tenant 450, which is the ceiling. The slowest write took 12 s. |
| The same, with the controller and two nodes of 0.5.0 | The rollouts lose nothing. After the gateways' restart, nine writes of the innocent metric got 400, which is a known issue. |
| A partition between two gateways for 37 s, with rollouts, late senders and a runaway on both sides | Nothing is lost, and the runaway has twice its quota. |
| Prometheus and vmagent, each with 12 label changes at a full quota, while nodes and the gateway restart | All 22,275 and 24,750 samples are stored. |
| 1,000 tenants under the default quota, four rollouts each, and a gateway's restart | All samples are stored. The slowest write took 1.1 s. |
| 896,000 series against a node's limit of 178,956, while each node restarts, and then all | No 503, and at most 179,356 count. Another tenant's rollouts lose nothing. |
| A backlog of 120,000 series with no markers, against a limit of 89,478, and a node's restart | All are stored, after a wait of 295 s. Another tenant's slowest write took 185 ms. |

Of these, only the partition is kept as a test. The faults below that lose samples showed on the simulated clock, since they take minutes.

## What was wrong

| fault | how it showed | the rule now |
|---|---|---|
| A backlog with no markers cost the present its samples. | It counts for five minutes after it has come. With a limit of 1,600 and 20 series a run, a backlog of 10 or 13 minutes lost 220 or 580 series once its sender was on time. 0.5.0 lost none. The older test used only an hour, which happens to pass. | Series that are over five minutes behind take no room from the present, as under a quota. |
| Short jobs had no bound on memory. | Each passed for steady after a second, and so gave back its part of the reserve. 12,001 series got in under a limit of 1,600, in a test where none retire. | A group becomes steady only while the node has room by both measures. 3,361 get in. |
| A runaway's rollback was refused. | A bad release of a tenant with 80 series under a quota of 100, and its rollback two minutes later: all 20 series of the blamed metric got 400 for 13 minutes. | [See below](#ended-series). |
| A home that came back kept its old 15 minutes. | It read the saved start only after two minutes away. A tenant that had been within its quota meanwhile lost 50 of 50 series. | With each new term, the later start holds. |
| A partition between gateways slowed every write with a new series. | Each claim waited for 1.5 s, so such writes took 6 to 8 s throughout. | A silent home is probed in the background, and no write waits for it. One write takes 1.6 s. |
| A thousand tenants' counts took all four cores. | A tenant was counted every 5 s for 15 minutes after a rollout, on 1,024 shards. The cluster used 3.7 cores in the 15 s after the last write. | Only a tenant above its quota is counted that often. It then used 1.3. |

For the backlog, the model first also let late series stop counting after three intervals, as in 0.5.0. That shortened an hour's waits only from 3,855 to 3,485 s, and let a stall make room again, so it went.
Such a backlog still waits for longer than in 0.5.0, whose simulation gave 2,160 s. With 40 series a run, which is three quarters of the limit every five minutes, long backlogs lose series in both builds.

### Ended series

After a refusal, the metrics that grew stop at three quotas in memory, or a runaway whose target flaps would gain with each scrape. That breaks the first promise, and no rule can keep both:
until a flapping target's old series return, it looks just like a rollback.

| what counts against three quotas | a flapping runaway gets | a rollback, if the metric was a quarter of the tenant | if it was all of it |
|---|---|---|---|
| all of the tenant's series, as first built | 3 quotas | loses all 20 | loses |
| **the series of the metrics that grew** | 3 quotas | loses none | loses 60 of 80 |
| all, but only after a count has found the tenant past its ceiling | 4 quotas | loses none | not run; the bound would not apply |

The last is closer to the promise. It was built and not kept, since it needs a looser bound in `TestARunawayWhoseTargetFlapsStopsAtThreeTimesTheQuota`. The remaining loss is a [known issue](../README.md#known-issues).

## What stays

Five more have a test and a row among the known issues: an unseen dip, churn that leaves other tenants only the reserve, a runaway that doubles after a restart,
markers that a restart forgets, and blame that is lost before an upgrade is final. The dip is the case that the oracle's test leaves out, so it now has a test of its own.

These keep the promises, and may surprise:

- After three whole rollouts within 15 minutes, a sender or a rule that is over 30 s late loses every new series.
- Beside a runaway of its own, a late sender loses innocent series for as long as it is late by. If it is over five minutes late, it loses them all.
- A runaway takes the places of series that end. If all of a service's 80 series end before their successors begin, only 25 of those get in.
- A node stores what other primaries accept. One with half the memory of the others held twice its limit, in 118 MB of its 128 MiB.

## The cost of the counts

Millions of instructions by cachegrind, for whole test programs. The loads are 300 scrapes of 1,000 series on a simulated clock.

| | 0.5.0 | now |
|---|---|---|
| one sender: at the present; 10 minutes late | 237; 299 | 244; 309 |
| OTLP, likewise | 454; 475 | 453; 474 |
| a pair, likewise | 1,507; 1,548 | 1,508; 1,547 |
| three replicas, likewise | 2,628; 2,689 | 2,626; 2,688 |
| `BenchmarkClaims` | 1,282 | 1,273 |
| `BenchmarkPairs/both_well` | 2,486 | 2,485 |
| `BenchmarkCheckpoint` | 1,890 | 1,946 |

The three benchmarks had been 49 to 80% slower only because their samples are old, which "store: recount no series for a sample of history" had mended.
But three replicas took 4,587 and 5,141, and a pair has three streams for a while after a replica changes its name. A stream now remembers that it is active.

## The older tests

The changed and deleted tests of both mechanisms were read again. Those of probation, audits and the exact quota went with them, and the contract outdates the bounds that doubled.
`TestSeriesOfASenderThatIsBehindCountUntilTheyStopComing` had lost its series that end within a backlog, which hid the first fault above. `TestABacklogThatHasJustFilledTheNodeCostsThePresentNothing` now tests that outcome.
A backlog that is too large had gone from 400 series a run to 800. 400 fit on time in the real store, so it is now 500. Silent series make room after five minutes instead of three, as the changelog says.
