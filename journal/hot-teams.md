# Hot teams: where the load goes at peak

## The problem

In [three runs](headroom-runs.md) at ten times the queries, the mean machine was at most two thirds busy, and a few saturated ones made the refusals.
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

### Dividing by leaf

`BenchmarkHolders` with about 375 summaries, medians of three runs on a crowded machine. Its reads are a tenth of its CPU, and on the hottest real node they were most of it.

| holders | CPU ms a minute of the busiest: by expression | by leaf | of all: by expression | by leaf | MB on the fullest: by expression | by leaf |
|---|---|---|---|---|---|---|
| 3 | 271 | 233 | 593 | 606 | 21 | 14 |
| 5 | 281 | 255 | 625 | 906 | 21 | 11 |
| 8 | 305 | 206 | 650 | 1,043 | 21 | 9 |

So upkeep costs up to 60% more in all, on those shards only. I chose it because it divides the reads evenly.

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

### Hints for namespaces

Counted over the benchmark's selectors on the grids of the third run, a namespace's read of a widened metric asks 51 shards, from 74. That is about an eighth of all frames there.
A real run on a grid of one band saved 2.6% of the shard reads and no frames, and none of its 131 checked answers differed.

### Not timed alone

The twins, the order of readers, the end of a flood and the share of spare warm-up each have a test, and no figure of their own.

## Losing a zone

The fourth run had all of the above but the range reads' margin, spare warm-up and namespaces, beside others' cheaper reads. It held ten times the queries, and still refused up to a tenth while a zone was down and for 30 s after.
Up to 65 of the 67 machines that were left were saturated, so this was no matter of balance. The fault made more work.

| what fed the overload | change |
|---|---|
| Rounds of news got slower than reads, so gateways went over to peers and lost their hints. A quarter of all reads in those three minutes did without news, and packets doubled. | News is given up only at five times a read's time, and never while a node has a backlog. |
| Upkeep's ticks took 7.5 times their work. A survivor that had stood by was minutes behind, and each read evaluated those minutes again. | Under a backlog upkeep gets about a quarter of the cores. |
| From 20 s on, third replicas warmed everything, and went on after the zone was back. | That is spare warm-up, and a stand-in that is still cold stops. |
| A reader in the lost zone took its partner in another zone along. That can be the last keeper of some summaries. | Readers stay while a replica is down or cold. |
| 26 shards were moving afterwards. In the simulation, bundles catch up shard by shard, and their parts look worth moving. | A lot moves only when all of it is in sync. |

On 18 real nodes with two crowded zones and the third killed for 30 s, one run each: the news confirmed 79% of the reads before and 96% after, and the survivors received 54,700 frames and 47,200.
Neither run failed a query, so it does not show that the refusals end. The other rows have no figures.

## Left open

- A zone that is lost just as a second reader joins could stall its shard. The test for the twins found that, and it is [fixed](bugs/zone-lost-as-a-reader-joins.md).
- After a flood, what came with it stays fresh for five minutes, also if it was only a step in traffic.
- Widening for heat cost 20 to 35 cores for over a minute in the second run. Now that readers divide reads, its threshold could rise. I have no measurement for a new one.
- A bundle that heat has parted is never joined again.
- A joiner warms all summaries, also if it is to be the third replica.
