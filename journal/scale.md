# Full load on separate machines

What broke at each size, once nodes had a real network between them. [fleet.md](fleet.md) has the rehearsals on one machine, and
[docs/scale.md](../docs/scale.md) the current figures. Every figure here is one run.

## The machines that we had

The plan was 100 machines of two cores for 400 nodes, and 250 machines for 1,000. The provider gave about 14 machines every ten or
fifteen minutes and refused the rest, so we took larger ones and ended with 54 for the nodes: 31 of two cores, 13 of four and 10 of
eight. That is about the cores that we had planned, in half the failure domains. Traffic runs through user-space tunnels on the
machines' own cores, with a round trip of at least 2 ms.

## 25 and 100 nodes: nothing broke, and that misled me

| | commit | panel p50 / p99, ms | ad hoc p99 | from summaries | cores |
|---|---|---|---|---|---|
| 25 nodes on 6 machines, a sixteenth of full load | f8f8c83 | 13 / 42 | 76 | 93% | 1.8 |
| 100 nodes on 18 machines, a quarter | 24783bd | 14 / 77 | 158 | 90% | about 8.5 |

I multiplied, and expected 29 to 34 cores at 400 nodes. The warning was in the second report: fleet-wide first loads took 1.4 s, against
0.08 s at a quarter of the size.

## 400 nodes: a collapse

At 4504fe9, on 28 machines with 116 cores, all 2,000 dashboards started cold. The nodes used 90 cores and never recovered in five minutes:
the median panel took 180 ms, 1.9% failed, and **writes fell almost four minutes behind**.

The cost of summaries is not linear in the load. A fleet-wide dashboard reads all series of its metrics, and both the series and the
number of such dashboards grow with the scale. The plan held 142 million member series over 12 million stored ones:

| members of a summary | summaries | members in all, millions | GB |
|---|---|---|---|
| under 1,000 | 7,879 | 1.1 | 0.8 |
| to 10,000 | 1,917 | 6.1 | 3.0 |
| to 100,000 | 1,030 | 31 | 14.5 |
| to a million | 156 | 54 | 16.0 |
| more | 25 | 50 | 9.8 |

Four metrics had 120 million of them, so their shards had nearly all the work. Three things then fed each other.

- Each summary loaded and evaluated its members by itself. When upkeep fell behind, every read did that work again: 46% of a hot node's CPU.
  See [shared upkeep](shared-upkeep.md).
- Each of up to 31 nodes on a machine sized its scans as if it had all the cores, wide reads timed out with their work wasted, and hedges
  repeated them. See [shared cores](shared-cores.md).
- A sender has one request in flight, and fills one about every second. Once an acknowledgement takes longer than that, its backlog only grows.

The check reported 14 of 43 answers as different. It assumes that the other load generators' writes are at most 30 s late, and they were
230 s late, so that run says nothing about correctness either way.

## 400 nodes again: one query stalls a gateway

At 74e5cb6, with those fixes, 168 cores and `GOMAXPROCS=2`, a cold start settled in two minutes. It then used 48 cores, and the p99 of
each 20 s was 116 to 178 ms. I changed the code and the cores together, so I cannot say how much each gave. Answers were not checked.

In one stretch of 20 s the p99 was 12 s, and about 20 queries were refused because nodes "did not reply". One gateway went from 3 to 10.5 GB:
two ad hoc queries were bringing it gigabytes, on the connections that probes and small replies use. See [bulk replies](bulk-replies.md).

## 1,000 nodes

The control plane needed no change after the rehearsal. What had looked like trouble on six cores (a cold start of 58 s with 1,035 members
marked down, and a restart that did not finish) did not show on 194, although by then the leader had also been made more patient.

The data plane did not hold the headroom column. At 9ac7b45, 30 million series and 7.5 million samples a second went in, but with only full
load's 40,000 queries a minute starting cold, the nodes used 141 of their 194 cores, 3.6% of panels failed, and writes fell two minutes behind.
The largest metrics are still on 24 or 48 shards, so 2.5 times the series is 2.5 times the work for the same few nodes, and the other 600 nodes do
not help them. That build also throttled long scans too hard (fixed in 5f3a9b3), and its nodes had 1 GiB each. I did not run it again. One of
eight checked answers differed, with the same broken assumption as above.

## Mistakes of method

- Parts of a run took their start from their own clocks, rounded, and once rounded differently. Twice more the start had passed before the
  history was loaded. `--duration 0` and `--resume` exist to avoid the guess, and I should have used them so from the first.
- The sampler of CPU missed five of the 100 nodes, so that figure is 8.1 measured plus their share.

## 400 nodes for twenty minutes

2236416 held full load on 61 cores, with a panel p99 of 135 ms against the target of 100. It had more cores to use than the run that settled at 48,
the default `GOMAXPROCS`, another seed, and 24 minutes for wide dashboards to pile up; I did not separate those.

1.8% of panels took over 100 ms. Of those 11,630, at least 5,400 were fleet-wide: 1,914 histogram quantiles (median 70 ms), 898 joins (182 ms), 564 sums
and 525 `topk`. The rest are ordinary panels, which I take to be waiting behind those on a node or a gateway. On the hottest node that I looked at, 1% of
summary reads took over 25 ms, and a wide panel waits for the slowest of up to 48 such nodes. 41% of range queries missed their gateway's cache, because
four gateways took turns and each must see a panel for itself.

Most failures were 422 for over 2.4 GiB on the gateway, on fleet-wide panels. The slowest report names one of them, a join of `http_requests_total` with an
info metric by pod, summed by version and route. The shards can only reduce that to a group for each pod and route.

What I would try next, in this order:

1. Send the small side of an info join to the shards, so that they can finish the aggregation. That should remove the failures and the worst tail.
2. Let gateways hand a dashboard to the one that has it cached, or tell operators to balance on the dashboard's header.
3. One watermark for a series instead of one for each summary that it is in, and spreading a wide read over all three replicas.

## Faults at full load: the rolling restart

A destroyed machine, a half push, a power cut and a partition each moved the p99 by a quarter at most. The rolling restart, which I had thought the gentlest, failed
1,866 panels. At 25 nodes it had failed none and kept 96% of panels on summaries, because a node there warms up in seconds.

Each machine waited for `tidemark status` to pass, as the manual said. That means that every shard has its copies, and nothing about summaries, which are not saved. Machines
that share shards are neighbours in the order that I restarted them in, so both warm replicas of a shard lost their summaries within ten seconds. The widest panels then took the
exact path together, and competed with the warm-up that would have cured them. Answers stayed right. **It is not fixed.** `status`, or a stopping node, should wait until the other
warm replica covers its summaries, as a move already does.

The destroyed machine was rebuilt after five and a half minutes, not three. The leader changed twice meanwhile, and the time fits a count that starts again with each leader.

## Three times the queries

Nine gateways and 120,000 queries a minute saturated the nodes (142 cores), and writes fell three minutes behind again. So pacing the scans has raised the load at which ingest starves,
and has not put ingest first. The test was harsh: 4,000 new dashboards at once, a minute after the rolling restart.

Eleven of 32 checked answers differed. The five that the report prints are all within seven steps of the newest one compared, where late writes would show. That fits, and is not proof.
The check should learn the other parts' progress instead of assuming it, since an overload is where one most wants it.

## Were those answers wrong?

No: the check was. Since be9b879 each part writes how far its samples are acknowledged into the store under test, and reads the others' marks back. A side channel
between the parts would have been independent of the store, but needs ports and addresses. The store cannot cheat by this one, short of inventing a value: hiding a mark only
makes the check compare fewer steps, and the report counts those.

I overloaded one build (9879a68) twice at the same time, with two parts at `--scale 0.025 --queries 16000 --seed 51`, and twelve nodes and a gateway pinned to one shared core.

| check | writes were late by | answers that differ | steps compared |
|---|---|---|---|
| assumes 30 s | 229 s | 12 of 97 | 21,854 |
| reads the marks | 206 s | 0 of 239 | 63,408 |

The five differences that the old check printed were in the newest six steps, as on the separate machines.

## 400 nodes on 100 small machines

This time the provider gave 74 and then 150 machines at once, so the cluster had the planned shape. Between the two runs came [slices and joins on the shards](giant-panels.md),
[one cache across gateways](one-cache.md), [the brake](ingest-first.md) and [a stop that waits for warm peers](rolling-restart.md).

| | 2236416, seed 25, 54 machines of 2 to 8 cores | 6001c48, seed 29, 100 machines of 2 |
|---|---|---|
| panel p50 / p99, ms | 19 / 135 | 22 / 178 |
| whole dashboard p99, ms | 1,500 | 477 |
| failed panels, and ad hoc queries | 194, 3 | 1, 4 |
| write p99, ms | 506 | 1,100 |
| cores | 61 | 55 |
| failed panels in a rolling restart | 1,866 of 150,002 | 0 of 128,264 |

**I expected the p99 to fall below 100 ms, and it rose.** The seed, the machines and the code all changed, and the allowance of machine time did not stretch to a second run, so I cannot say which
did it. A regression is not ruled out. The brake is not the cause: it was on for 34 s in all, over 400 nodes and 14 minutes. At a quarter of the size the p99 went from 77 to 69 ms.

The tail has moved. Before, about half of the panels over 100 ms were fleet-wide. Now 5,089 of 26,658 are, and the largest groups are ordinary panels of one service: 4,162 ratios (18% of
their kind), 3,806 sums of rates and 2,543 histogram quantiles. Their medians are 23 to 33 ms. My guess is that they wait for a core: a machine was half busy on average, a wide exact read can fill both of its
cores, and a panel waits for the slowest of its nodes. In the earlier run 43% of the nodes were on machines of eight cores. The minutes with a write p99 over a second point the same way. Nobody has traced such a panel.

What I would try next:

1. Trace the service ratios that take over 100 ms, before changing anything. If they wait for a core, give summary reads the choice of the less busy warm replica.
2. Summary upkeep is 29% of the nodes' CPU. One watermark for a series, instead of one for each summary that it is in, is still untried.
3. An exact `quantile` over a million series moves every value to the gateway. All five failures were that.

The rolling restart is now safe and slow: 21 s a machine at full load, against 5 s at a quarter of it, where all 25 machines restarted and no query failed. Saving summaries at a clean stop would shorten it.
I started the independent recorder beside it without its tokens, so that it got only 401s. That restart has only the benchmark's own check.

## 1,000 nodes on 250 machines

The control plane met its targets, idle and under overload. The data plane is still short of the headroom column. 150 of the machines had one core for four nodes, and there was time for only 100 s of queries from a cold start.
Writes were 30 s late at the median, and the p99 of each 10 s went 42, 43, 41, 38, 34 s. So the backlog stopped growing, where it had grown to two minutes, but the brake did not keep it to seconds.

Loading history was slow for another reason: a pass over 30 million series takes the generators 10 s or more however few samples it carries, so catching up with the present took three and a half minutes.

That broke my script. It waited 200 s for the history, and then began a run with no report to resume, which started writing an hour of history of its own. I stopped that after about 25 s, without seeing that it had written anything.
The check then found 11 of 40 answers different. All eleven first differ by having a value, where none was expected, in the five minutes after that run's origin. I evaluated three of them over the generator from that origin. Two
were equal to the last digit. The third was 2.13 against 2.21, and sums over several pods, of which the stray run had presumably written only some. The check stops at an answer's first difference, so the later steps of those eleven are unjudged.
