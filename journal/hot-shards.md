# Letting a hot metric outgrow its shards

## The problem

A metric stays on 24 or 48 shards however many nodes there are, and two replicas of each answered its summary reads. At 0.1.0 on 400 nodes, with series
balanced within 14%, the busiest node used 2.8 times the median's CPU at full load and 4.5 times at six times the queries. The cluster broke there while the
median machine was half idle.

## Options

| | divides | costs | |
|---|---|---|---|
| split the shard | reads, upkeep, ingest, memory | a series' history on one shard and its future on another, or 15 days rewritten; every query asks more nodes | not built: [why](one-migration.md#what-this-rules-out-and-why) |
| more replicas, each with a part of the summaries | reads, upkeep | a hand-over of each summary whenever the set changes; the gateway must know who has which | [built later](division.md) |
| **more replicas, each with all of them** | reads | ingest and upkeep once more for each | built: `Shard.Readers` |
| followers outside the view | reads | a round trip to the primary on each read, to learn what has committed | not built |

I first planned the second. Then upkeep was redesigned to cost series and expressions, not summaries, and there was little left to divide.
With the third, neither the summaries nor the gateway change at all: a reader is one more entry in `Warm`. No series moves, so none can be counted twice or missed. A query still takes one reply a shard.
Clusters made by 0.1.0 get it with no migration.

## How it decides

Each node reports its process' CPU and the part that went to each shard's reads, averaged over two minutes. The leader does not act on the nodes' CPU as measured, because that lags each
change by minutes and it would overshoot. It uses a model: a node's CPU apart from reads, plus an equal part of the reads of each shard that it serves. A shard's reads cost the same whoever serves them, so the model moves at once.

A node above 1.5 times the median, and above a tenth of a core, gets help with the shard where that gains most. The third replica comes first, since it has the data. Then the coolest node
that has room for the series, in a zone of its own. Readers stay for 26 hours after they were last needed, since each is a copy of the shard's whole history, and most load peaks daily.

## By simulation

`TestReadersCoolTheHottestNodes`, at 14c5d49, with 12 million series and 60 cores of reads. A shard's reads grow as a power of its series. 1.3 gives about the skew that was measured at six times full load.

| power | 400 nodes: busiest over median | with readers | more copies, of 3,072 | 1,000 nodes | with readers | more copies |
|---|---|---|---|---|---|---|
| 1.15 | 3.5 | 1.67 | 44 | 11.0 | 2.5 | 180 |
| 1.3 | 4.9 | 1.65 | 125 | 16.1 | 3.1 | 189 |
| 1.5 | 7.8 | 1.82 | 148 | 26.4 | 4.3 | 189 |

At 1,000 nodes the bound of eight holders is the limit. The simulation shares reads equally, where a gateway prefers the less busy replica.

My first rule took a reader only if it would then be cooler than the hot node *after* the change. That asks for a node with less other work than one that holds a single shard, and there are almost none:
7.8 fell only to 4.4. It is enough to be cooler than the hot node is now. The new reader may then be the hottest, and gets help with its own shards in turn.

## What it costs in safety

A reader is a full member of the view, so a write waits for it. A view could drop only one member at a time, and two dead members stalled it until one came back. With eight members that is nine times as likely as with three.
So views now drop a minority at once, and a lease needs as many grantors. No zone may have more than such a minority. With three zones that rules out exactly four holders, so the first two readers come together.

## What the first design missed

On 400 real nodes the ratio was still 3.4. The samples of each process showed that 397 nodes were under 1.9, and that the other three were probably one team. The simulation had not shown that, because its reads followed a
shard's series and cost no upkeep. `TestHeatOfTheBenchmark -layouts` takes each shard's cost from the benchmark's own selectors, and the totals from a profile: 8.4 cores of exact reads, 2 of summary reads, and 3.9 for each warm copy.
Its hottest nodes nearly all held **two** shards of the largest metrics. Two of 46,000 series make a perfectly balanced node, so the step that parts them, which ran only on heavy nodes, never did.

The busiest node over the median, at 400 nodes, on seeds 29 and 97. Each row adds to the one above.

| | usual | `huge` | `onejob` |
|---|---|---|---|
| balanced by series | 3.0, 3.8 | 3.5, 3.3 | 8.7, 8.1 |
| large shards are always parted | 2.8, 2.7 | 2.9, 2.9 | 8.7, 8.1 |
| exact reads favour the holder with least CPU | 2.4, 2.1 | 2.3, 2.6 | 7.6, 6.8 |
| readers | 1.7, 1.7 | 1.7, 1.9 | 1.8, 1.5 |
| the same with three zones | 1.6, 1.5 | 1.6, 1.6 | 1.8, 1.5 |
| three zones, before all this | 2.3, 2.7 | 3.1, 2.9 | 8.3, 7.6 |

The old rules with readers also reached 1.6 to 2.0 in this simulation, so it does not explain why that real team got no relief in ten minutes. One cause may be the rule below about adding one reader at a time.
On 100 real nodes with `onejob`, at ten times the queries, the ratio was 1.9 (4720574, one run).

The second and third rows cost no copy and no wait for a measurement. Each node tells its two-minute CPU in its replies, and a gateway draws a holder with a weight of that to the power -4. Always taking the coolest
would move every gateway at once, on a figure that is two minutes old.

**Readers reach the target partly by raising the median.** Each repeats its shard's upkeep, which takes `onejob` from 26 to 35 cores in this model, and the usual fleet from 25 to 27 or 28. The model charges every warm copy in full.
Gateways now send an expression's range reads to one holder only, so the others can put that work off.

A reader also had to end cooler than the hot node was, and was added alone. For a shard far hotter than the rest no single node qualified, and it stayed as it was. Now as many come at once as it takes.

At ten times the queries on 400 nodes every machine was full, and 113 readers arrived in four minutes. Each had thousands of summaries to warm with cores that were not there, and gateways preferred it for some expressions at once.
Two thirds of the nodes had a backlog then, and none at full load. So nodes now report that, and a third of them stops new readers. The map also says which readers are cold.

## The widest reads

A wide exact read waits for its slowest shard, and nodes share machines. It was spread evenly over nodes, but not over their machines. A gateway now counts zones too, and trades a crowded choice against a neighbour's.
In `TestAWideReadIsSpreadOverMachines`, the most shards on one machine:

| shards, machines | by nodes | by zones too |
|---|---|---|
| 24, 100 | 1.95 | 1.00 |
| 48, 100 | 2.46 | 1.02 |
| 48, 25 | 3.74 | 2.62 |

A read of unknown size used to count as wide, which tripled the frames of most ad hoc queries. On 48 nodes or more it is now spread only if it names no job, instance, pod or namespace. The largest metrics lose nothing by that, since their shards share no node.

| not built | why |
|---|---|
| each holder reads a third of a shard's series | It triples the replies of a query that groups by anything but the source, and a gateway's link is what large queries wait for. Once each shard has a machine to itself, 48 shards use half of all cores already. |
| weights that follow measured CPU | Reads' share of CPU changes by the hour, so the balance would too, and each move copies a shard's history. Parting large shards gets most of it from series alone. |
| holders that each keep a slice of the series | It divides upkeep, which readers do not. But every query of a hot metric would send a frame to each slice, and a node must compute all its summaries again when its slice changes. |

## Did shards keep moving?

An earlier run had seen 0.6 copies a second under steady load. I measured 0.48 on 0.1.0: none in one minute, and then 114 in four. In those minutes the writes' p99 went from 0.5 s to 2.2 s, and the panels' from about 150 ms to about 200.

I guessed churn: nodes sit at the edge of the balanced band, so any drift would start a move, for ever. That was wrong. `TestSteadyChurnMovesLittle -layouts` replays four hours of the benchmark's pods, rollouts included, and
makes 33 copies in all. So it settles.

The moves came from loading history. An hour's dead series are all live for the first ten minutes, a fifth of the total, and each shard retires them at its own sweep. For five minutes some shards look a fifth lighter than the rest. Any import or backlog does the same.

| cure | |
|---|---|
| nodes report the series that have not ended | written and dropped before its first commit: in the middle of a bulk load most series are behind their shard's newest sample, so the count swings from none to all |
| **the leader balances by a 15-minute trend**, never more than 30% from the truth | 171 copies become 15 in `TestSeriesThatRetireAfterABacklogMoveLittle` |
