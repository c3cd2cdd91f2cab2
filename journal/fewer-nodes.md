# Asking fewer nodes

On 400 nodes a query sent 17 frames for 16 to 18 shards. A frame costs its two ends about 0.2 ms, so that is 3.4 ms of CPU before any
work, and a query waits for the slowest of 17 nodes.

## What cannot help

- **Choosing replicas.** A metric's shards are scattered, and a node holds 8 of 1,024, so two of a query's shards almost never share one.
- **Skipping empty shards.** A service's series fill all 12 of its shards. Only a panel that filters on `pod` without `instance` asks
  shards with nothing for it, which I estimate at a quarter of the frames. To prove that no such series has been acknowledged since, the
  gateway needs a lease that makes every write with a new series wait for it. That is [subscriptions](subscriptions.md) again. [That was wrong](#pod-hints).
- **A directory of pods**, written with each new series and asked beside the guessed shards, needs no lease. But its entries must outlive series
  that are defined once and written for months, and a write that half fails must not leave a series unlisted. Not built in that form.

So the shards of a query must lie together, while the shards of a large metric must lie apart. The placement function is fixed and cannot
know which is which, but the assignment knows, and may change its mind. The function only has to offer it a choice: put a metric's shards
into neighbourhoods that can be held together or broken up. That gives a spread that follows size with nothing new on the write path,
which is where [tiers](series-placement.md) lost.

## Options

`TestBalanceOfLayouts`, seed 29, 400 nodes, a minute of the benchmark's queries. *Held* is the busiest node's series over the mean,
before any move and once settled. The first four rows after today's were throwaway changes with a bonus for neighbours in the assignment's score.

| layout | frames | held at first | settled | copies to settle |
|---|---|---|---|---|
| scattered (0.1.0) | 16.7 | 2.4 | 1.08 | 354 |
| all of a metric's shards in a row | 8.7 | 6.0 | 1.47 | 659 |
| runs of 12 | 9.3 | 8.0 | 1.22 | 649 |
| two rows in an aligned 8 | 7.6 | 6.2 | 1.54 | 620 |
| one row in an aligned 4 | 9.3 | 3.8 | 1.23 | 546 |
| **the same, moved as lots** | 9.2 | 3.8 | 1.13 | 865 |

Larger neighbourhoods gain little, because dashboards read the large metrics, which must be broken up anyway. They overload a node six
to eight times until the first moves end.

I first lost a third of the gain without noticing: shards on one team had different warm pairs, so a summary read needed two of its three nodes.
And a bonus in the score works only where a shard is a large part of a node. On four nodes it would have stopped balancing altogether.
So shards that are placed alike now move, and change roles, as one *lot*. A lot over 80% of a node's share is never moved whole: letting it
cost 1,117 copies. Two shards of a large metric now start on one node, and often stayed there, because small shards had filled every other
node and no single move gained anything. Parting them on purpose took the busiest node from 1.2 to 1.13, and in a test from 1.62 to under 1.1.

| nodes | frames before | after | held at first, before | after |
|---|---|---|---|---|
| 24 | 8.1 | 5.1 | 1.03 | 1.03 |
| 100 | 14.3 | 5.6 | 1.3 | 1.5 |
| 200 | 16.0 | 7.2 | 1.5 | 2.5 |
| 400 | 16.7 | 9.2 | 2.4 | 3.8 |
| 1,000 | 17.1 | 17.1 | 3.6 | 3.8 |

At 1,000 nodes a node has three shards. Dealing them in pairs gave 14.3 frames and a first overload of 6.6, so there bundles are ignored;
more shards would bring them back. The widest queries gain nothing at 400 nodes: the p99 of frames went from 48 to 47.

On 400 real nodes a panel then sent 10.1 frames.

The price is a worse start, twice the copies to settle, and a busiest node that keeps 1.7 times the mean warm where it kept 1.5.
Nothing joins a bundle that was broken up. Clusters made by 0.1.0 keep their function, and gain nothing until they are restored into a new one.

## Pod hints

After bundles a panel sent 10.7 frames, and one about a pod 14. Two thirds of those name the pod and its namespace, and so ask every shard of the metric for series that lie on three.

| option | verdict |
|---|---|
| choose rows or columns by `pod` | Two thirds of the gain by my arithmetic, for new clusters only. But panels that name an `instance` then ask twice the shards, or a huge source lies on one. |
| a lasting directory of pods | The entries must be renewed for series that are defined once, must not show in look-ups, deletions or backups, and are missing for all that 0.1.0 wrote. |
| remember which shards were empty for a selector | First loads and ad hoc queries gain nothing, and each gateway must learn each panel: a fifth of a viewer's refreshes with four gateways. |
| hints under a lease, or a write that waits until all hints have lapsed | No further frame, but safety rests on clocks, and writes wait for gateways or for a timer. |
| **lists of each metric's pods, and one log of what has been defined since** | chosen |

What I had missed is that nothing need be *kept*. The shards can always say what they hold. A gateway only has to learn what has changed since they did, and one frame to one shard can say that for every
metric. That shard's log already has the ordering, the failover and the leases. Its copy of the news is in memory only, since a gap costs no more than new lists.

The order matters twice. The writer tells the news *after* the series has committed, or a list made between the two would lack it and the news would count as old. And a list must name every live series, even with
no sample in its range, because a gateway that has its ref writes to it without news. The simulation in `hint` interleaves writes that stop half way, retirement, restarts and lists on real shards. It caught each of five
faults that I planted, that one included. A sixth, taking a reply from before a gap, it did not, and I think that one only costs a second gap.

A refresh keeps asking a shard that it has had data from, since a deletion there would otherwise go unseen. If that is most of them, it reads its whole range once.

96 nodes and two gateways on one machine, `--scale 0.02 --queries 12000 --seed 29`, one run each of 50 s:

| | frames a panel | frames a second | shards asked a second | TCP segments a second | pod panel p50, ms | host panel p50 | gateways' cores | nodes' |
|---|---|---|---|---|---|---|---|---|
| before | 8.1 | 1,703 | 3,668 | 8,962 | 21.8 | 11.7 | 0.71 | 2.11 |
| hints | 5.7 | 1,318 | 2,587 | 7,896 | 16.3 | 14.1 | 0.67 | 2.08 |

The machine's host was busy in both, so trust the counts. One hinted read in a hundred had to be repeated. No checked answer differed.

The price is a second commit for a write with new series of a pod, also on clusters too small to use hints. Writers cannot leave it out there, since one with an old map would not know that the cluster had grown.

### Addresses

On 400 nodes only 6% of reads used a hint, where a quarter of panels are about a pod. Counting the schedule's selectors showed why: on that seed, 19% of all say `instance=~"10.0.0.1:8080"`, as Grafana writes it, and only 6% name
a pod. Placement cannot prune that, since a dot matches anything, and it asked 14 shards for what lies on three.

| option | verdict |
|---|---|
| take the dots literally | a wrong answer on the day that `10.0.0.1:8080` meets `10.0-0.1:8080` |
| lists of the instances' texts, matched on the gateway | any expression would work, but lists and news grow to megabytes of text, and each new selector scans them |
| **lists of outlines** | chosen. A look-alike has the same length and ends and fewer dots, so three dots make seven hashes to look for, in the lists and news that pods already have |

### Together

The same 96 nodes, with hints of both kinds and [reads of unknown size kept to few nodes](hot-shards.md#the-widest-reads), against the same commit without them. In the order run:

| | frames a panel | TCP segments a second | pod panel p50, ms | its p99 | all panels' p99 | nodes' cores | gateways' |
|---|---|---|---|---|---|---|---|
| with | 5.4 | 7,542 | 6.8 | 109 | 106 | 1.29 | 0.51 |
| without | 8.1 | 8,868 | 12.7 | 55 | 79 | 1.40 | 0.55 |
| with | 5.1 | 7,360 | 6.9 | 107 | 98 | 1.32 | 0.51 |
| without | 7.8 | 8,869 | 15.4 | 228 | 152 | 1.49 | 0.56 |
| with, and a second replica for late news | 5.1 | 7,320 | 7.6 | 85 | 104 | 1.42 | 0.55 |

A third of the frames go, and a pod's panel takes half the time. **These runs show no gain in the p99**, which here is stalls of the whole machine. After the first three I blamed its rise on late news, for which one hinted read in a hundred
asked all shards again. The fourth showed that to be unproven. Asking a second replica did take those repeats to none. The last row is of a later commit.

On 100 nodes on separate machines, with all other changes of that hour too, a panel went from 6.2 frames to 5.1. Both kinds together have not been counted on 400. `chaos` with 12 nodes and eleven faults under load kept every promise.

What is left is mostly panels of a service or a namespace, whose series do fill their shards. Choosing the band by `namespace` would halve the latter, for about one frame in seven by my arithmetic, but makes a fleet
with one namespace as lopsided as `onejob`, and needs a hint for every `job`. Not built.

## Look-ups over all metrics

They ask all 1,024 shards, and lose to the peers by 4 to 12 ms on three nodes. I took it for the cache misses of each shard's texts, and gave shards their distinct values as hashes side by side, with one set for all
workers (e649c75, removed in 6bbe5f2). In `BenchmarkEveryShard` label names went from 2.7 to 1.3 ms, metric names from 11 to 6.3 and pods from 4.2 to 2.2. On real processes it gained nothing: the workers were never the wait. One node's
handler opened all the shards and checked their leases in turn, before and after them. Sharing the shards among the three nodes divides that.

Three nodes with an hour of `--scale 0.02`, in ms: the middle of three alternating runs, each the median of 60 requests.

| | label names | metric names | all pods | series, none matching |
|---|---|---|---|---|
| before | 7.5 | 14.4 | 7.6 | 9.0 |
| hashes | 6.4 | 14.8 | 8.6 | 10.2 |
| **all three nodes** | 5.1 | 11.1 | 8.2 | 5.0 |
| both | 4.8 | 12.2 | 5.9 | 5.2 |

That still loses to Prometheus, which has one index. A result kept on the node would win the survey, but a live cluster has new series every second, and each request has its own range.
