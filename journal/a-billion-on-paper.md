# A billion series, on paper

Ten estates are a billion series of a million pods, on 60 to 90 nodes of 26 GiB. **This was written before [the real runs](a-billion.md).** The bounds are arithmetic, and some were then checked
by a model or a benchmark. The benchmarks ran on one core of a machine with a load of 70, so they are slow if anything.

| part | the bound, by arithmetic | checked | done |
|---|---|---|---|
| the first scrape | 170 million series on two teams are 85 million a node, and a node's limit is about 72 | 2.8 to 4.7 times the median, in a model | [mended](first-scrape.md) |
| `--shards` | 1,024 shards are 34 to 51 copies a node, and a mean shard has a million series. It binds at 400 nodes, or 5 billion series | the growth below | nothing is needed |
| a source of a move | I guessed 5 µs a series, so a part of 5 million takes the 24 s that a freeze may | 3.3 µs, and 3.8 with the smaller tap: **6 million** (`BenchmarkCatchUp`) | a part is widened at 4 million |
| a move's tap | 600 bytes of labels for each series that is written, in two periods: 4.8 GB a source, and one node can lead four | | it keeps keys and times, about 100 bytes |
| the news shards | 53,000 new series a second are 53 pods, and news is by pod and metric. I guessed 30 µs a pod | 82 µs (`BenchmarkNews`): 0.4% of a core, 9% in a rollout of a third, and 45% if the first scrape takes three minutes | nothing |
| the news that a replica keeps | 16,384 items last about 14 s, and 0.1 s in the first scrape. A gateway that asks more seldom finds a gap, and its reads are confirmed by peers | | nothing; a busy gateway asks every 10 ms |
| lists of pods | 1.4 million pods a metric in two hours, at 8 bytes. So 64 MiB hold five metrics, and a pod's dashboard has about twelve | | nothing. The rest ask 32 shards for one, which adds 2% to all shards asked |
| making a list | It reads a whole metric. One that ran out of time was tried again by every gateway every 10 s, for good | | the pause doubles, up to 43 minutes |
| a node's label pairs | A pod's 300 metrics reach nearly every team, so each node has the pairs of all pods: about 0.7 GB, and 42 GB in all | | nothing; the series limit counts them |

## Numbers of 32 bits

| number | it reaches | of |
|---|---|---|
| a series' slot in its shard | 7 million | 4 billion |
| a shard's label sets, in bytes | about 100 MB | 4 GiB |
| a node's label pairs, in bytes | 1 GB | 256 GiB, by 38 bits |
| a file | merges stop at 1 GiB, and a checkpoint of 7 million series is smaller | 4 GiB |
| a metric's hash | about one pair of 90,000 metrics collides | names are compared too |
| a shard in a list of pods | 1,024 | 16 bits |
| a series' 80 bits | 12 billion series of one metric in 15 days | a chance of 6 in 100,000 that any two collide, and less that they share a shard |

## Growing from three nodes

`TestAClusterOfThreeNodesGrowsToABillionSeries` runs the widening policy and the balancer over a sample of the estate's label sets, with the default layout. Copies take no time in it.

| nodes | million series | the fullest node over the median | moves so far | the widest metric, in shards | the largest shard, in millions |
|---|---|---|---|---|---|
| 9 | 100 | 1.09 | 0 | 16 | 2.3 |
| 21 | 235 | 1.03 | 1 | 38 | 2.4 |
| 48 | 537 | 1.07 | 2 | 92 | 5.4 |
| 63 | 705 | 1.04 | 4 | 92 | 7.0 |
| 90 | 1,008 | 1.07 | 7, of 5 metrics | 192 | 5.3 |

**The old policy would have waited too long.** It widened a part at 80% of a mean node, which here is 27 million series. The largest metric's parts reach 21 million, so it would have stayed
on eight shards until some node was heavy, and could then no longer have switched.

Such a cluster keeps its spread of 8 and its bundles, so heat must part the popular ones. In [the race's model](first-scrape.md#the-race), the balancer takes the busiest node's reads from 7 to 18 times the median
down to 1.8 to 2.3, on 30 to 90 nodes. That is without readers, which begin at 1.5, and without widening for heat. A cluster that was founded at those sizes settles at 1.1 to 1.6.

## What may stop a real run

- A metric that gains over six million series on one shard at once, as when a whole estate is pointed at a cluster that three nodes founded. Its move then waits for good. One core copies a source, and dividing its keys among several would lift that.
- A selector asks 31 to 42 shards on about 30 nodes, and waits for the slowest.
- `status`, `cardinality`, the bucket, a rolling restart and fleet-wide queries were not looked at. The leader was not run under mock nodes, since it took 0.4 cores for 1,000 real ones.
