# Hot teams: where the load goes at peak

## The problem

In three runs at ten times the queries, the mean machine was at most two thirds busy, and a few saturated ones made the refusals.
I began by asking why gateways did not use the other two copies. They did. **All three copies were saturated.**

| what the runs' data showed | cause |
|---|---|
| A team's CPU at the peak correlated -0.07 with its series, and 0.77 with its own work at full load. The worst teams each had a whole bundle of a small, popular metric, such as `container_cpu_usage_seconds_total`. | Shards were placed by series alone. In a fit, a read costs as much for a source as for 15 series. |
| On 1,000 nodes the two hottest teams had no further holder after two minutes, and one had none after four. | The first reader was the third replica. It was as busy as the others, its warm-up took minutes, and all other help waited for that. |
| 89% of a machine's other copies lay on the same two machines, and 97% on 1,000 nodes. | Teams formed in the order of names. |
| Nodes with readers received up to five times as many frames as reads. 55 of the 60 views of five named twins. | A view names parted twins until the next one. So peers confirmed every read of the hottest shards. |
| One of a shard's six holders used 0.86 cores. | Summaries were divided by expression, and one expression has most reads. |
| Saturated nodes spent a quarter to a third of their turns on warm-up. | Any warm-up counted as the cure for a backlog, also a spare copy's. |
| About 5 queries a second were still refused when the ad hoc p99 was 3.5 s. | My reading of the code: a flood lasts while any node has a backlog of half a second, and among hundreds one always has. |

The invariant: **a team stays hot only if no cooler one can take a shard of it, and neither help nor redundancy takes cores from a node that is short of them.**

## Each change by itself

None of these is a run on separate machines.

### Placing by heat

I replayed the second run's map through the balancer, in a throwaway test. Each shard's heat came from that fit, which correlates 0.81 with the teams' measured work.

| a node sheds above; a target may reach, in series | hottest over the mean | copies made, of 3,072 | frames a leaf |
|---|---|---|---|
| by series alone | 3.69 | | 3.94 |
| 1.4; 1.25 | 1.85 | 466 | 4.35 |
| 1.4; 1.33 | 1.40 | 540 | 4.35 |
| 1.4; 1.6 | 1.40 | 708 | 4.25 |
| **1.6; 1.33** | 1.58 | 327 | 4.26 |

Above 1.35 in series, the widening policy would take a node for heavy. Five rounds of 25% noise on every shard made 15 to 69 more copies each.
On 90 real nodes, with the floors of heat lowered tenfold, two shards moved in four minutes. The busiest node was then at 1.6 to 1.8 times the mean CPU, and at 1.8 to 2.1 with no moves. That is one run each.

Where single shards are too hot, as on 0.3.0's layout, moves add nothing to readers: 1.46 to 1.90 medians with both, and 1.49 to 1.93 with readers alone.
[Measured weights were rejected before](hot-shards.md#the-widest-reads), since heat changes by the hour. An hour's median, which skips quiet times, answers that. A leader that is elected on a quiet night knows no heat.

### Following the machines' waits

A gateway now averages how long each node's calls wait, beyond their work and the quickest round trip. `TestNodesThatShareMachines -machines` has 399 nodes on a fake clock. Panel p99 in ms, on three seeds:

| | teams by name | teams by hash |
|---|---|---|
| before | 41, 243, 39 | 89, 50, 50 |
| exact and instant reads follow the waits | 37, 92, 40 | 86, 42, 44 |
| range reads too, past a margin | 37, 82, 35 | 47, 39, 37 |

**Hashed teams lose on two seeds of three here, and only spare the worst.** I kept them because the real runs were that worst case. They also make more sets of three machines hold all copies of some shard.

On 18 real nodes, with three spinning threads on one zone's core, that zone got 27 to 29% of the exact reads before and 23 to 26% after, on three seeds. The waits were noise, at a load of 55 to 160.
I had expected more, but a node that loses a hedge was already avoided.

## What was brought back

The figures above are of [work that was set aside](set-aside.md), and its runs are in `git show 734ccb15:journal/headroom-runs.md`. Main has its placement by heat, its teams by hash and its choice of readers.
It does not have the gateways' weighing of waits, so the first row of the last table is the one that applies. Nor does it divide summaries by leaf, on which mixed releases would disagree.

| changed on the way | why |
|---|---|
| Heat counts below 16 nodes too, but only from half a core a node. | Nine large nodes are three teams, and one can have 1.8 times the median's reads. A small cluster that is not busy still moves nothing. |
| A node reports each shard with a third of its mean shard's reads, and not only those with a hundredth of all. | A node with 340 shards would report only its hottest. |
| A new pair of peers costs a move more for each peer beyond a node's fourth. | Nodes that joined one by one, from 3 to 24, ended with 10.3 peers on average and 15 at most. Now they have 7.9 and 11, for about a third more copies. Nodes that join in threes keep two. |

### The gateways' cache

A fetch from another gateway had 40 ms. On 1,000 nodes a round trip took 30, an eighth of the fetches were late, and each late one passed its home over for 250 ms or more. So gateways disagreed
about homes, and read whole ranges again, which kept the network full. Now only silence moves a home. In the next run, on 400 nodes, 362 of 226,000 fetches were late.
The price is that the queries which meet a newly dead home wait 240 ms.

## Halving and doubling

Copies are paced by their bytes, yet halving a cluster of small shards still took the panel p99 to five times its normal. A node took part in up to 64 moves at once, each with its syncs, views and warm-up.
These are single runs of a million of the estate's series and 200 queries a second, with all processes on four cores of a machine whose load was 70 to 100. No query failed.

| | moves at once | panel p99, ms | rule p99 | write p99 | the moves took |
|---|---|---|---|---|---|
| 12 nodes, with no change | | 116 | 34 | 114 | |
| 12 to 6 | 64 | 611 | 379 | 1,342 | 38 s |
| | 8 | 169 | 95 | 265 | over 73 s |
| | **12** | 195 | 98 | 299 | over 103 s |
| 6 nodes, with no change | | 76 | 23 | 118 | |
| 6 to 12 | 64 | 191 | 133 | 1,133 | 23 s |
| | **12** | 252 | 91 | 262 | 39 s |

So a node that answers queries takes only 12 moves that can wait. A lost copy is rebuilt as fast as before. Large shards should lose no time by that, since their bytes set the pace.
The doubling's panels did not gain: 3.3 times the normal of six nodes, or 2.2 times that of twelve. Their p99 rests on about two dashboards, and the machine's load had risen from 70 to 100.

## Left open

- Widening for heat cost 20 to 35 cores for over a minute in the second run.
- A bundle that heat has parted is never joined again.
- A joiner warms all summaries, also if it is to be the third replica.
