# Toward the roofline: every run on separate machines

Many parts were redesigned at once, each measured by itself in its own entry. This one says what the whole did as they landed. The method is in [docs/scale.md](../docs/scale.md).
Each run had fresh machines, whose speed varies, so a difference of a quarter between rows may be no more than that.

## Full load, 400 nodes, seed 29

| commit | what had landed since the row above | panel p50 / p99, ms | first load p99 | ad hoc p99 | cores | anonymous GB |
|---|---|---|---|---|---|---|
| a8b5b9d | | 21.6 / 180 | 3,970 | 689 | 55 | 209 |
| 14ea265 | [the scheduler](scheduler.md), [write ticks](write-ticks.md), [bundles](fewer-nodes.md), [quantiles](quantiles.md), [readers](hot-shards.md) | 14.1 / 126 | 832 | 472 | 53 | 176 |
| 9ec81a6 | [columns](columns.md), [siblings](siblings.md), [wide replies](wide-replies.md) | 12.6 / 98 | 440 | 217 | 29 | 123 |
| 9494ce0 | a larger summary budget, one replica for an expression, pacing on gateways, bounded plan versions | 14.8 / 129 | 761 | 255 | 33 | 140 |
| the targets | | 40 | 300 | 150 | 24 | 105 |

**The last row is worse than the one before, and I do not know that the machines explain it.** For them: stages in which our code takes no part were slower too, such as the client's unzipping
(1.2 ms a panel against 0.9), and two fleets shared one network of tunnels. For the method: the cores of 9ec81a6 are from two minutes and the last row's from ten. Against: warm-up was 13% of the nodes' profile, where it had been 3%.
The two commits should be run side by side.

## What the tail is

The old guess was that ordinary panels wait for a core. It was probably right for 0.1.0, where a panel of one host had a p99 of 101 ms. It is no longer. The mean of the slowest hundredth, in ms:

| commit | HTTP and body, between gateway and client | gateway to nodes and back | waiting for a node's core | work on the slowest node | merging and evaluating |
|---|---|---|---|---|---|
| 14ea265 | 74 | 24 | 39 | 47 | 22 |
| 9ec81a6 | 99 | 18 | 7 | 14 | 16 |
| 9494ce0 | 129 | 27 | 12 | 21 | 17 |

On seed 29, one popular dashboard puts 1.16% of panels at 12 MB of JSON, so [the p99 is that panel](roofline.md). We expected other seeds to be far quicker for that reason. Seed 97 was slower, at 155 ms: half of its tail is
fleet-wide panels from summaries, with 5 MB of partial results each, 75 ms of work on a node and 95 on the gateway.

Nodes at 9494ce0: exact reads 16%, summary upkeep 15%, warm-up 13%, log and apply 9%, summary reads 8%, checkpoints 4%, the collector 4%. Ingest alone, a minute after the bulk load at 9ec81a6, was 9.4 cores against a target of 5.

## Ten times the queries, from cold

| commit | gateways | panels failed | from summaries | write p99 | what broke |
|---|---|---|---|---|---|
| 14ea265 | 4 | 42% | 23% | over 78 s | Admission judged the best replica and the read went to any. Hung queries used up the gateways' file descriptors, so senders could not connect. Backfill had 1% of the CPU, so the overload could not cure itself |
| 9ec81a6 | 8 | 22% | 56% | 0.7 s | The budget was full. A version of 26,870 changes toppled the one-core leader, and the next one made 48,000 changes in 20 s, which took hits from 65% to 39% |

Both collapses were invisible on a dozen nodes, where the scheduler had passed its floods. The cures for the second (5,000 changes a version, costs that a new leader inherits, a larger budget) have run only at four times the queries, with no election.
There the nodes already use 104 of their 200 cores, and each further query costs 41 ms against a target of 9. So ten times needs cheaper queries first, and no scheduler will give it.

## 1,000 nodes

ccd6ac4, with default settings, held 30 million series and 100,000 queries a minute through a power cut and a partition with no failure. 0.1.0 was overloaded there by 40,000. Hot shards took 471 readers, 369 of them new copies,
and some reached the bound of eight holders. The busiest node was still at 5 times the median; the simulation had said 2.5 to 4.3.

The step to 400,000 was lost to my script. One generator was still checking answers when the next run was due, so that run lacked an eighth of the load, and I stopped it.

## The figures of that round

| | 0.1.0 | full load | another seed | four times the queries | 1,000 nodes |
|---|---|---|---|---|---|
| commit, seed | a8b5b9d, 29 | 9494ce0, 29 | 9494ce0, 97 | 9494ce0, 97 | ccd6ac4, 83 |
| nodes; million series | 400; 12 | 400; 12 | 400; 12 | 400; 12 | 1,000; 30 |
| queries a minute; minutes timed | 40,000; 6 | 40,000; 10 | 40,000; 6 | 160,000; 4 | 100,000; 6, with two faults |
| panel p50, ms | 22 | 15 | 19 | 59 | 25 |
| **panel p99, ms** | 180 | 129 | 155 | 399 | 242 |
| whole dashboard p99, ms | 521 | 372 | 454 | 1,573 | 1,144 |
| first load p99, ms | 3,970 | 761 | 1,239 | 4,608 | 3,385 |
| ad hoc p99, ms | 689 | 255 | 284 | 1,410 | 957 |
| write p99, ms | 1,482 | 427 | 630 | 1,111 | 2,229 |
| failed queries | 2 | 0 | 0 | 94 | 0 |
| **cores** | 55 | 33 | 34 | 117 | 170, before the faults |
| memory, GB | 209 | 140 | 149 | 360 | 617, likewise |
| the busiest node's CPU over the median | 2.8 | 3.4 | 3.7 | 2.4 | 5.0, likewise |
| checked answers that differ from Prometheus' engine | 0 of 198 | 0 of 201 | 0 of 131 | 0 of 62 | 0 of 151 |

## The second round

A cluster of a quarter of the size (100 nodes, two gateways, one generator) ran main again and again while the parts changed. The machines were the same throughout.

| commit, seed, shape | 10,000 a minute: p99, cores | 100,000 a minute: p99, cores | busiest over median there |
|---|---|---|---|
| 4ccd8b3, 29 | 84 ms, 5.4 | 250 ms, 24.0 | 2.0 |
| 8644119, 29 | 50 ms, 3.9 | 112 ms, 18.8 | 1.9 |
| 4720574, 41, `onejob` | | 73 ms, 19.9 | 1.9 |
| 6f5a957, 43, `huge` | | not kept, 16.6 | 1.9 |

No timed query failed in the first three. I fetched the last report ten seconds too early, and lost a run of 0.1.0 to a start time that its slower load missed.

**I took the quarter for a model of the whole, and it is not.** A further query costs 10 ms there and 28 at full size, because each query is larger as well as more frequent. So the quarter held ten times with room, and the whole did not.

| full size, seed 29 | panel p99 | cores | anonymous GB | at ten times: panels failed, from summaries, cores |
|---|---|---|---|---|
| 7c76686, eight gateways | 116 ms | 34 | 109 | 14%, 75%, 163 |
| bb3f16f, four and then eight | 136 ms | 25 | 100 | 20%, 59%, 168 |

Cores fell by a quarter and the p99 did not. The tail at bb3f16f spends 155 ms between gateway and client, 39 on the way to the nodes and back, 19 on a node and 8 merging and evaluating.
Even one-pod panels in it wait 160 ms before the handler. A bare echo saw stalls of 230 to 270 ms in that run, about TCP's shortest retransmission timeout, so I suspect losses in the tunnels. On seed 97 the echo never passed 43 ms, and the p99 was 101.
I also suspected the pacing of BBR, and was wrong: between idle machines 2 MB took 13 ms with it, 13 with Reno and 25 with Cubic.

| share of the nodes' CPU at bb3f16f | full load | five times | ten times |
|---|---|---|---|
| exact reads, without their helpers on other cores | 15% | 20% | 30% |
| summary reads | 10% | 13% | 17% |
| warm-up | 9% | 13% | 13% |
| upkeep | 11%, or 2.2 cores | 9% | 6% |
| applying writes | 10% | 3% | 2% |

Ingest alone, over 40 s that began about a minute after the bulk load, took 9.7 cores, of which the gateways had 2.6. So the quarter that a model of 24 nodes had gained did not show.

### Ten times got worse

At 7c76686 the nodes' machines were nearly all over 90% busy, and the most useful summaries stayed cold behind the exact reads that they would have replaced. Backfill then learnt to go by misses, and at bb3f16f most of the top of the plan served.
Yet fewer panels came from summaries. The budget was a third used. Members logged "lost the leading controller" from the first minute, with no election, and the one-core leader used 0.7 cores.
**My guess is that a leader of 100,000 summaries answers too late, members fall behind in versions, and the read rule then sends their leaves to the exact path. I have not shown it.** On 1,000 nodes the plan stood at version 59, and a gateway saw no leader.
The runs differ too: the later one had more history, and shared its network with the 1,000 nodes as they loaded theirs.

The 1,000 nodes at 100,000 queries a minute used 116 cores where ccd6ac4 had used 170, but had a p99 of 302 to 543 ms before any fault, against 205 to 273. Their tail was nearly all network and HTTP, and I do not know whether the code or the neighbours did that.

### The named failures on 400 nodes

At 621dc68 on one machine, a half push reached 230 nodes twice, the next controller finished in 4.5 and 4.6 s, and all 825 answers were whole. The three cases of `TestYoungSummary` passed with 400 nodes.
The miss storm ran on separate machines at 722b275, but only five of its eight generators started, so it was 6,250 a second over five eighths of full load. In the one report that I read, summaries served 95% of it after 10 s,
nothing failed, and established dashboards had a p99 of 81 ms.

## Next

1. Why members lose the leader under a large plan, and whether that is what takes panels off their summaries.
2. Exact reads and warm-up, 43% of the nodes at ten times. [Side by side](side-by-side.md) is 1.6 to 1.9 times faster for half as much disk again, and [a stored value for each series and step](standby.md#not-built-starting-from-other-state) was not built.
3. Bytes through a gateway: large answers, and first loads that move 8 MB.

## The figures that 0.2.0 published

Generators had four or eight cores. The warm-up and the timed part are in the table.

| | 0.1.0 | full load | another seed | five times the queries | 1,000 nodes |
|---|---|---|---|---|---|
| commit, seed | a8b5b9d, 29 | bb3f16f, 29 | 722b275, 97 | bb3f16f, 29 | 722b275, 83 |
| nodes; gateways; million series | 400; 4; 12 | 400; 4; 12 | 400; 4; 12 | 400; 8; 12 | 1,000; 8; 30 |
| queries a minute | 40,000 | 40,000 | 40,000 | 200,000 | 100,000 |
| minutes of warm-up; timed | 4; 6 | 4; 5 | 4; 3 | 2.5; 1.5 | 3; 3, with [two faults](#faults) |
| panel p50, ms | 22 | 14 | 13 | 23 | 19 |
| **panel p99, ms** | 180 | 136 | 101 | 276 | 611 |
| whole dashboard p99, ms | 521 | 432 | 308 | 966 | 3,221 |
| first load p99, ms | 3,970 | 875 | 910 | 1,791 | 10,631 |
| ad hoc p99, ms | 689 | 222 | 189 | 753 | 1,036 |
| write p99, ms | 1,482 | 449 | 467 | 593 | 2,858 |
| failed queries | 2 | 0 | 0 | 92, all in the first 30 s | 48 |
| **cores** | 55 | 25 | 26 | 101 | 116, before the faults |
| memory, GB | 209 | 100 | 107 | 285 | 430, likewise |
| the busiest node's CPU over the median | 2.8 | 1.7 | 2.8 | 5.0 | 4.0, likewise |
| checked answers that differ from Prometheus' engine | 0 of 198 | 0 of 75 | 0 of 74 | 0 of 80 | 0 of 21 |

The cores and memory of 1,000 nodes are scaled up from the 900 whose readings were kept.

- At full load on seed 29, the slowest hundredth of panels are mostly large answers, of 1.6 MB compressed. They spend two thirds of their time between gateway and client, and a tenth on the nodes.
- The network sets a floor. During the two runs of full load, a bare TCP echo had a p99 of 13 and 9 ms from a generator to a gateway, and of 24 and 13 ms from a gateway to the slowest of six machines.
- **400,000 queries a minute are not held.** On 400 nodes a fifth of the panels failed, nearly all by refusal, on 168 cores, and so did one rule in 200. On 1,000 nodes a ninth failed, on about 310 cores, and the write p99 was 26 s.
  In both, members kept losing their connection to the leading controller.
- A quarter of the size holds ten times its queries: 100 nodes, 3 million series and 100,000 a minute had a panel p99 of 112 ms on 19 cores, and none failed (8644119).

### Faults

| | panel p99 by the half minute, ms | longest write | failed queries |
|---|---|---|---|
| 400 nodes at seven eighths of full load: seven machines restart, 12 s apart | 96 to 107 | 0.9 s | 0 |
| 1,000 nodes: the 90 s before | 302 to 543 | | 31 |
| 1,000 nodes: a machine loses power for 30 s, and later one is cut off for 25 s | 458 to 1,589 | 9.2 s | 17 |

A machine's restart took 8 to 17 s, and 12 on average, until its nodes were ready and `tidemark status` passed. In both runs a second, independent client checked its own answers and read back
3 million samples, and found no loss and no wrong answer.

The 1,000 nodes had one leader throughout. [Plan versions](../docs/internals/benchmark.md#plan-epochs) were last timed at that size at ccd6ac4, with 35,000 summaries and no queries: three of 5,000 changes were in use everywhere after 0.8, 1.4 and 2.6 s.
