# A new cluster's first scrape

## The problem

The estate's largest metric has 17 million series, and ten estates' has 170 million. It has one `job`, so it begins on 8 shards, which are two bundles, which lie on two teams.
Each of cAdvisor's metrics lies on one team. On 30 nodes the busiest took 2.3 times the median's CPU. Widening cannot help: a first scrape is over before a move has begun,
and one core must copy each source faster than it is written.

The nodes' count and size are all that is known beforehand, so those must decide.

## The race

`go test ./internal/cluster/assign -run RaceOfLayoutsOnTheEstate -v -estate 10 -estate-seed 5` places half a million of the generator's own label sets, with the real function and the real first
assignment. *Reads* are the series that 4,000 selectors of rules and panels select, and 50 for each shard that they ask, on the two warm replicas. Both figures are the busiest node over the median,
before anything has moved. **It is a model, with no summaries and no hints.** The design was chosen on seed 1.

| nodes | before: series; reads | bundles parted | today | its spread | shards asked, from 5.2 | largest shard, millions, from 22.6 |
|---|---|---|---|---|---|---|
| 6 | 1.12; 1.14 | | 1.12; 1.14 | 8 | 5.2 | |
| 9 | 1.03; 1.44 | 1.01; 1.14 | 1.03; 1.44: [not parted](#nine-real-nodes) | 8 | 5.2 | |
| 18 | 1.46; 1.70 | 1.08; 1.31 | 1.05; 1.38 | 16 | 10 | |
| 30 | 1.81; 6.9 | 1.08; 1.81 | 1.06; 1.20 | 24 | 16 | |
| 60 | 2.77; 15 | 1.32; 2.66 | 1.08; 1.36 | 48 | 31 | 4.8 |
| 75 | 3.58; 18 | 2.04; 3.40 | 1.19; 1.52 | 64 | 42 | 4.0 |
| 90 | 4.67; 17 | 1.60; 4.78 | 1.55; 1.54 | 64 | 42 | 4.0 |

**Wrong guess: I had blamed the spread, and it was mostly the bundle.** With whole bundles, a spread of 128 still left 1.82 and 1.86 on 90 nodes. Parting them needs no new format, since a bundle only
tells the assignment what to keep together.

The price is messages. A selector asked 1.3 primaries, and now asks 26 of 60. Gateways choose among two warm replicas, so they send fewer frames than that.
A spread that grows with the nodes keeps the shards asked of each node, and the parts of summaries on it, as they are on nine.

### Nine real nodes

I first parted bundles from nine nodes on, and reckoned 60 µs a frame. **It was about 400.** Nine nodes, a gateway and the benchmark shared four cores of a crowded machine, with 600,000 series and 300 queries a second.
The runs alternated. No query failed, and none of 428 checked answers differed.

| bundles, seed | the busiest node over the median: CPU; memory | cores: nodes + gateway | frames a second | panel p99; rule p99, ms |
|---|---|---|---|---|
| whole, 11 | 1.22; 1.04 | 0.78 + 0.38 | 446 | 95; 29 |
| parted, 11 | 1.14; 1.05 | 1.08 + 0.42 | 1,119 | 74; 32 |
| whole, 12 | 1.21; 1.08 | 0.82 + 0.39 | 457 | 89; 33 |
| parted, 12 | 1.13; 1.04 | 1.04 + 0.40 | 1,118 | 112; 43 |

So three teams keep their bundles, and parting begins at twelve nodes. "assign: place by heat, and found a cluster of large nodes evenly" has the loser.
At that cost, the frames of ten estates would take up to 30 of their 150 cores. Here nearly each frame woke an idle process, so a busy node should pay less. That was not measured.

On 400 small nodes the price is not worth paying either: [bundles](fewer-nodes.md) were made for them, and a part that burdens such a node is small enough to move in seconds. So the rule is for nodes of 12 GiB or more.

| other option | why not |
|---|---|
| Bundles in the order of a hash, since 1.55 on 90 nodes looked like resonance between a metric's stride and 30 teams | Built. Over 28 sizes the worst was 1.58 and 1.83, against 1.56 and 1.88, and the means 1.15 and 1.45, against 1.13 and 1.51. It only moves the bad luck, so it was not kept. |
| A metric's rows on consecutive shards, so that none meet on a team | It is a new placement function, for good. The balancer evens the series out within minutes anyway. |
| A list of well-known large metrics | It fits one benchmark. The second largest here is an application's own. |
| Tiers that fill as a metric grows | They [lost before](series-placement.md#the-second-race-spread-that-follows-size): a new series costs 2.3 times the CPU. |

## Two more causes

**The balancer chased the reports.** In the first scrape on nine machines, shards moved although the teams ended within 3% of each other. Nodes report every five seconds, each at its own moment, so
while series double, whoever reported last looks heaviest. Nothing now moves for balance within a minute of the cluster's growing by a tenth. A node that is nearly full still gives shards away.

**From 16 nodes on, one node of each team led all its shards.** That saves fsyncs on small nodes. On large ones it gives a third of the nodes all the work that a primary does for each sample. Dense clusters now spread it.

All of this together ran once on 18 real nodes, with 600,000 series and 150 queries a second. The busiest node had 1.30 times the median's CPU and 1.06 times its memory, against 1.36 and 1.11 as small nodes, and no shard moved.
The nodes took 0.72 cores against 0.42, for twice the frames. At that size messages are nearly all the work, so the run shows the price and not the gain. **Large nodes that hold little pay it too.**
