# A billion series

## The question for separate machines

A billion series in three copies take a terabyte, so only about seventy machines can say whether [the arithmetic](a-billion-on-paper.md) holds.
The estate, a tenth of it, has run three times, with right answers and above its budget of cores. What breaks at ten times that, while there is still time to redesign it?

## The first run: they get in, and then the writes collapse

72 nodes in three zones with `--memory 26GiB`, 16 gateways and 12 senders, each on a machine of eight cores. The build is "journal: record why CI's clusters wait for its simulations", and the load
`--workload estate --scale 10 --seed 3307 --history 20m`. The rest is as in [the estate's runs](where-the-time-goes.md#method). It took 213 core-hours, and was ended early, so **no answer was checked.**

| phase | took | limit | half, 90%, all | the nodes' machines, until 90% | why the last was last |
|---|---|---|---|---|---|
| define a billion series, with 20 minutes of samples | 646 s | 23 s on 576 cores | half of the series at 255 s, 90% at 515 s; the senders ended within 27 s, but for one | 24% computing, 11% taken by other guests, disk 5%, 8 MB/s sent; **two thirds idle** | Every request touches every node, so all ran at the pace of the slowest machine |
| live writes, after a gap of 5 to 15 minutes in each series | **2 to 3% of the samples got in** on the gateway that we read | | | 42% computing and disk 3%, on the 36 that we read | Writes waited for a few large shards, whose returning series were being looked up in files |

**One machine sets the pace.** Among 72, one always lost 30 to 55% of its cores to other guests, and which one changed. That node finished three batches a second on 2.4 cores, while the others finished thirty.
A dump showed one goroutine growing an array, and the rest waiting for the end of its batch. We killed that node after four minutes, and the rate stayed the same, since another took its place.
Two slow nodes were dropped from their shards. One of them rejoined a shard or two and was dropped again for nine minutes, each time with a change of primary.

**The gap was our own doing, and it found the worst fault.** The history would have taken another ten minutes to catch up, so we began live writes with no backlog. An outage of the senders does the same.
The nodes stood at 80 to 90% of their limits, and had retired the quiet series. For each entry that brought one back, a shard read and checksummed its metric's whole catalog in every file, under its lock.

| what it showed | measured |
|---|---|
| looking up returning series | 29% of six nodes' CPU |
| counting series near the limit | 28% |
| building a label's index under the shard's lock, once queries began | 16% of five nodes' CPU, with up to 37 readers and the writer queued |
| the limit is too low | 42 million series were 80 to 90% of it, with 10 of 26 GiB in use |
| each node holds the label pairs of all million pods | 1.2 GB, where [we had reckoned 0.7](a-billion-on-paper.md) |
| nothing can be widened | Every node was past the 60% that a new part could fill. That bound now rises with the cluster's fill |
| `status` reported 266 and 271 shards down for moments, with no dead node to blame | A node answers for all its shards at once, so one stalled machine probably made its peers' miss a probe of a second. Such shards now get a second probe |
| `cardinality` | It had not ended after 25 s, on overloaded nodes |

What held: the founding, the placement (the fullest node had 1.1 times the median), the controller, and `status` in 0.4 s.

**Wrong guess.** On paper we had looked for counts that overflow, and for work in proportion to the nodes. Nothing of that kind showed. What broke was work in proportion to a shard, since shards were ten times as large, and waiting for the slowest of many.

## The second question

A node's shards no longer wait for each other, a returning series costs 6 µs, indexes are built off the lock, and the limit is higher. Do sixty nodes now hold a billion series, with right answers, and through the loss of a zone?

60 nodes, 12 gateways and later 24, and 12 senders, with seed 7229 and otherwise as before. The nodes ran "journal: add the look-ups' figures from a rollout at full size", and the gateways, once the history was in,
"journal: name the senders' backlog in the run at the peak". It took about 550 core-hours, 200 more than planned, since the senders had to be started four times.

**They hold it, for the nine minutes that were timed, with no failed query. The waits miss their targets fivefold and more.** Those minutes began 53 minutes after the first sample. In the fourth, the 20 nodes of one zone
were killed, and they started again a minute later. The run ended five minutes after that, and not ten. We took a dump of each node's goroutines every 1.5 s throughout, which pauses it briefly.

| | measured | must | limit |
|---|---|---|---|
| machines for nodes | 60, at 63 to 77% of their series limits | 90 | |
| cores: nodes + gateways | 103 + 37 before the fault; 157 over the nine minutes | 150 | 12 |
| resident TB | 1.20 before the fault, of which 0.34 are mapped files; 1.35 as the sum of each process' peak | 1.2 | 0.25 |
| panel p50; p99, ms | 30; **527**. Before the fault, the p99 of ten seconds was 144 to 1,882 | 100 | |
| rule p50; p99 | 22; **482** | 60 | |
| write p50; p99, once sent | 340; 1,355 | | 7 |
| the busiest node over the median: CPU; memory | 1.5; 1.07 | 2 | |
| failed queries, with the zone's loss | **0 of 1.08 million** | 0.1% | |
| senders behind | 15 s | | |

| phase | took | limit | half, 90%, all | the nodes' machines, until 90% | why the last was last |
|---|---|---|---|---|---|
| define a billion series, with 20 minutes of samples | 420 s | 27 s on 480 cores | half of the series at 220 s, 90% at 360 s; the senders ended within 9 s | 26% computing, 9% taken by other guests, disk 9%, 15 MB/s sent; two thirds idle | Still the slowest machine: when we looked, one had 2.4 cores in use and lost 55% to other guests. No node was dropped for it this time |
| live, with 2,000 queries a second | | | see above | 28% computing, 9% taken, disk 7%, 9 MB/s sent | A slow panel asked 40 nodes. It spent 384 ms outside the gateway's handler and 308 between gateway and nodes, and 26 working on one |
| a zone's 20 nodes start | 50 s | 10 s | 32, 40 and 50 s for their logs. All shards were whole within 110 s of the start | | |

A bare echo from one gateway's machine to 20 nodes had a p99 of 8 to 80 ms, with a median of 16. **A query waits for the slowest of many such hops, and nothing hides a slow one yet.** That is the next thing to change.

### 23 of 732 checked answers differed

We believe that the benchmark never sent those samples. When we restarted the senders, we told three of them by hand that all up to 20 s earlier had been acknowledged, without knowing how far behind they were.

| evidence | |
|---|---|
| the first step that differs, in all 23 | within 35 s before or 10 s after the time that we gave |
| raw samples of one metric over 25 minutes, the zone's loss included | 123 of 1,600 series have one gap each, which is about one sender's share |
| when those gaps lie | all in the 40 s before that time, and the last ends a second before it |

The check names only an answer's first wrong step, so the later steps of those 23 are unchecked. **A clean check of a billion series is still owed.**

### With twelve gateways it did not hold

| what happened | cause | done |
|---|---|---|
| Writes ran at 17 to 28 million samples a second, of 34, once queries began | Senders go round robin, with one request in flight for each queue. So the slowest gateway collects the queues. Up to three lost half their cores to other guests, and grew to 5 to 8 GB | With 24, each has 1.4 million a second, and one that lost 55% kept up |
| All writes stopped for a minute, 105 s after the first queries | Shards of the mesh's histogram held their locks for 1 to 20 s, and their nodes left all their shards | [Four changes](short-holds.md), none of which has run at this size. It did not recur in the timed run, whose indexes and summaries were warm |
| The history never caught up | A pass sends every series' labels, so none took under 20 s | The benchmark leaves a backlog of up to 90 s to the live senders |
| `cardinality` had not ended after 40 s, on idle nodes | Not traced | Nothing |

**Wrong guess.** We sized gateways by their cores, at two each of eight. What counts is the slowest one's, and a machine's lost share rose and fell with its gateway's memory.
We suspect that touching new memory is charged as stolen time on these machines, so that a slow gateway grows, and growing slows it. That was not tested.

## No third run

A run takes 400 core-hours or more, and 165 were left for all tests on separate machines. The second run's overspending had used the rest. So the 23 differing answers and the minute's stall stay unconfirmed.
What was left went to four runs of [one estate](the-peak.md#two-questions-for-separate-machines), whose senders resumed from their own reports. None of their 2,263 checked answers differed, which is no check at ten times the size.
The suspicion about stolen time did not hold in them.
