# One scheduler

## The problem

Read scheduling had grown by a patch for each incident: a gate, a pace for long work, a brake, two doors and a storm gate ([admission](admission.md),
[shared cores](shared-cores.md), [ingest first](ingest-first.md), [storm](storm.md)). Every node refused by itself, so a wide query wasted the work of the
nodes that took it. And at full load a small read waited for a core on machines that were a third busy.

## What a small read waits for

The setup is four processes with `GOMAXPROCS=2` on two cores, each with two goroutines of endless background work, and a client on other cores that
times a request of 50 µs over loopback. Each figure is one run of 4 s on Linux 7.3 with a 250 Hz tick, in ms. The program was throwaway.

| background work | p50 | p90 | p99 | p99 of a 1.5 ms request |
|---|---|---|---|---|
| none | 0.22 | 0.33 | 1.7 | 3.4 |
| never gives way | 11.6 | 20 | 33 | 33 |
| `runtime.Gosched` every 0.5 ms, as upkeep did | 8.6 | 17 | 26 | 28 |
| that, on `SCHED_IDLE` threads | 7.0 | 9.5 | 12 | 13 |
| turns of 0.2 ms through the network poller, with no `sched_yield` (three runs) | 0.42 to 0.49 | 7.6 to 8.3 | 15 to 20 | 22 to 30 |
| **turns through the poller, and `sched_yield`** (four runs) | 0.41 to 0.52 | 1.0 to 1.3 | 2.2 to 2.7 | 3.9 to 5.3 |
| that, with a kernel slice of 0.1 ms for every thread | 0.30 | 0.90 | 2.0 | 8.5 |
| that, at nice 19 | 0.44 | 0.96 | 2.1 | 3.5 |
| that, on `SCHED_IDLE` threads | 0.17 | 0.28 | 1.7 | 3.2 |
| turns and `sched_yield`, with a collector at work | 0.44 | 1.3 | 4.4 | 5.8 |
| that, on `SCHED_IDLE` threads | 0.53 | 1.5 | 4.4 | 6.4 |

- **The first queue was Go's, and unseen.** The runtime looks at the network only when a core has nothing to run, or every 10 ms. `Gosched` always leaves
  something to run. So `yield` parks the goroutine on a pipe that is already readable, and it comes back with whatever else the poller found.
  More `GOMAXPROCS` than cores would do too, but the collector would use them and a container's quota would be spent in bursts. It was not built.
- **Kernel priorities add nothing once the collector runs**, and did nothing for that first queue. `SCHED_IDLE` also halved the background's throughput in the one
  run in which it won. So no thread has a priority, and none is ever descheduled on purpose with a lock held.
- **A short kernel slice** helps the tiny request and doubles the wait of the larger one, because giving way then forfeits almost nothing.
- A raw `sched_yield`, which keeps the goroutine's place in Go, measured the same as the blocking one. Throughput varied more with the host than with any of these.
- I first counted every goroutine in a system call as holding a core, so the signal handler made a process always look full. The needless pipe writes were 2% of
  the nodes' CPU on 400 nodes. The cure costs about 0.1 ms at the median on this setup.

## The order of work

Classes share by weight, so that no count of queries outvotes a class. Within one, jobs run in the order in which they would end under equal shares. Equal shares
themselves would make all of 150 wide panels hold their memory to the end, and first come first served would put a look-up behind them. I considered ordering by
arrival plus a multiple of size, but with a backlog of 15 s every old job then goes before a new small one.

**Giving way is not enough when threads are many.** A gateway that shared two cores with three flooded nodes got 0.7 of a core, since six threads that each
run 0.4 ms add up to a kernel slice. Its run queue grew to 480 goroutines, and established dashboards took 1.6 s. So patient work rests for three times as long as it
had to wait. With a second site of 1,600 queries a second, both builds at the same time, one run each:

| | established p99 | rules' p99 | write p99 | answered a second |
|---|---|---|---|---|
| no rest | 231 | 265 | 364 | 928 |
| **rest** (8907e2b) | 91 | 58 | 189 | 917 |

## Who is refused

Nodes refuse nothing. They report, for each class, the time to clear what waits and the number of jobs over their pace. Both bound a newcomer's delay under equal
shares, the second once multiplied by its cost. So three giant queries are no overload for a small one, and in a mixed flood the costly ones go first.

| option | verdict |
|---|---|
| A window of queries for each node or metric, tuned by feedback | Rejected on paper. It needs a queue at the gateway, learns only as queries end, and its floor times gateways times metrics is already an overload. |
| Refuse once a queue has stood for some time, as before | Rejected. A cold start that keeps a 3 s backlog for a minute needs no refusal. |
| **Refuse nothing until a query would wait 15 s; then keep the wait under 1 s until the flood ends** | Kept. The price is that the first 15 s of backlog are served slowly. With 20 s, five of 6,000 timed out. |

That backlog is slow to clear in a mixed flood. In the simulation, with cheap queries using 60% of the cores, it took 35 s. Its costly queries waited up to 25 s,
and when their turn came they pushed out a third of the cheap ones for 20 s. After that no cheap one was refused.

Established means seen again while there was no backlog. A definition by "a summary answers it" would let a flood promote itself as its summaries warm.

## Wrong guesses

- **That a backlog falls as time passes.** Cancelled reads took theirs away at once, and a gateway that refused everything heard nothing new. It refused for minutes.
  Reports now count for a second, and refusals send probes.
- **That the best replica's delay is the query's.** With ten times the load on 400 nodes, every replica over 0.25 s had the same standing, so a query was admitted for
  one at 1 s and sent to one at 29 s. 28,000 hung, they took the gateways' file descriptors, and writes fell 165 s behind. Standing is now graded by backlog, admission
  judges the replica that will be asked, open queries are capped by cores, and reads leave descriptors to writes.
- **That only fresh work would be behind.** In that run rules without summaries filled the hot nodes, and warm-up, their cure, had 1% of the CPU. It now gets a third.
- **That memory given back is free.** Reads that waited for room still pointed to their tables: 150 wide panels took a node of 768 MiB to 2,085 MiB.
- **That a batch of 192 series is small.** Results are charged after each batch, and with 10,000 steps a flood took a node of 256 MiB to 2,781 MiB. Batches now shrink with
  the steps and the memory, and the largest member peaked at 221 MiB in `flood-queries` and 249 in `flood-cancels` (three nodes, one run).
- That sharing identical queries should come before admission. A refusal then waited up to 9.7 s behind an admitted twin.

## Memory and time limits

One node and one gateway of 768 MiB each, with 14 days of a churned counter (2.4 million series), peak anonymous memory in MiB, one run each:

| | node | gateway |
|---|---|---|
| 150 panels of 29 MB each at once, all answered within 10 s | 674 | 457; 850 while answers on their way to clients were not counted |
| 150 panels that are each too large for the gateway: 50 got 422, and the rest timed out | 684 | 305 |
| 40 look-ups of every series, all 422 | 624 | 214 |
| `series?limit=100`, in 10 ms | 17 | 7 |
| `sum by (job) (rate(…[1h]))` over the 14 days, in 1.0 s | 26 | 6 |

Prometheus' engine looks at its context only between series. Its table of functions is exported and its calls see their arguments, so the window functions are wrapped
to find the context there. Slicing the range would have bounded the work too, but evaluates a subquery again for each slice.

## A gateway that is itself the bottleneck

A query's work on a gateway is short and scattered, so it is not run in turns. It waits for one before it begins.

- **Waiting only at the start oscillated.** A start costs microseconds and its replies come later. In a calm moment 1,500 queries began at once, and the gateway
  then stood half a second behind. With 12 nodes and a gateway on three cores and a cold 100,000 queries a minute, the write p99 was 24 s. Fresh queries now
  wait again after their replies, ahead of those that have not begun. At 70,000 a minute that left 28 ms before the handler, against 577 in the run before; the rates differ.
- **Giving way to other processes there is a trade.** On that setup, doing so at both waits answered 41% of panels with a write p99 of 1.0 s, and at neither 60% with 3.3 s
  (one run each). It is now done at the start only, which I did not measure on that setup.
- **Established queries must wait too**, or their overload would have no pressure and would starve writes. They begin 16 at a time, so that a dashboard's panels do not
  each wait out a flood's refusals. That showed no gain that I could measure.

With the gateway alone on one core, three nodes on two, and a second site of 1,500 queries a second, which is about what that core holds. In ms:

| run | build | established p99, calm and during | rules failed | write p99 | the site's queries failed |
|---|---|---|---|---|---|
| minutes apart | a8b5b9d | 27, 86 | none | 203 | none |
| | ad5a6ae, one at a time | 35, 746 | none | 191 | 1% |
| minutes apart, on a slower host | a8b5b9d | 29, 624 | 74 of 330 | 682 | 18% |
| | 16 at a time | 50, 746 | none | 427 | 8% |
| at the same time, on a busy host | a8b5b9d | 25, 986 | 5 of 291 | 849 | 1% |
| | b2bd579 | 27, 1,046 | none | 511 | 13% |

Rules and established queries now wait there only while more than an eighth of the cap on fresh ones are open. Side by side on a busy host, that gave an established p99 of
343 and 139 ms against 501, and write p99s of 643 and 317 against 211. That is weak evidence.

**So a saturated gateway protects writes and fails no rule, but does not keep established dashboards fast, and may be worse for them than before.** The slow ones waited
in the gateway's queue. I suspect its collector, which stops most work on one core for hundreds of ms, and did not confirm it. The generator's own p99 delay was over 500 ms in three of these runs.

## Results

Three nodes and a gateway on two cores, with 3,000 queries a minute beside the flood: `tidemark-bench storm --scale 0.01 --seed 23 --history 30m --queries 3000 --kind wide`.
Each row is one run, in ms. The host's speed varied by a factor of two between runs, and the store got faster meanwhile, so the later row has twice the rate.

| wide queries a second | build | established p99, calm and during | rules' p99 | write p99 | flood timed out | refusals' p99 | calm 15 s after |
|---|---|---|---|---|---|---|---|
| 100 | a8b5b9d | 26, 71 | 18, 13,101, and one failed | 299 | 653 of 6,000 | 26,290 | yes |
| 100 | e374616 | 22, 31 | 15, 30 | 158 | 5 | 4 | yes |
| 200 | 326953f | 22, 52 | 16, 21 | 185 | none | 7 | yes |

The miss storm of 10,000 queries a second, with 24 cores for the cluster, three alternating runs of 22 s:

| | refused | 95% from summaries after | established p99, calm and during | cores |
|---|---|---|---|---|
| a8b5b9d | 12,433 to 13,197 | 4 s | 6.3, 8.0; 5.6, 6.7; 8.3, 6.7 | 3.9 to 4.1 |
| 326953f | none | 3 to 4 s | 6.0, 6.8; 11.3, 11.8; 11.1, 105 | 5.7 to 6.1 |

In the last of those runs the host withheld 49 s of CPU, against 2 s or less in the others. I did not separate how much of the higher CPU is the queries that are no longer refused.

**A second site's whole traffic misses the target.** At about twice what the two cores hold, no established panel or rule failed, but their p99 was 91 ms against 21 at best.
On a slow host, where the same rate was about four times too much, it was 1.8 s, with a write p99 of 1.3 s. Receiving and refusing the flood then takes most of the gateway's
share of the cores, its rules are never refused, and the gateway's collector runs every 1.3 s for 0.2 s.

## Size

The files that scheduled reads had 1,901 lines. Their successors have about 1,800, of which the one retry loop and the reserve of file descriptors are new. That is less, but not by as
much as hoped. What went is mechanisms: three sensors and three pools became one of each.

# The second round

The sections above describe 9494ce0. These say what changed after it.

## The link was a queue that nobody counted

At four times the queries on 400 nodes, 94 large ones hung for 30 s, 89 on one gateway. We suspected a deadlock over memory. That gateway's log showed none: its slow queries had
megabytes of replies, or none, and all their time in `network` and `retry`. Three things added up. Replies were pulled smallest first, so a full link never reached the largest. The link's
backlog was no pressure, so nothing was refused. And a reply that waited for the link counted as slow or hung, so it was asked for again, or its summary was given up for the exact path.

Now a query's replies share one rank, by when they would end with equal shares, the link's backlog counts in admission, and an offered reply is hedged only if its node is silent (3038fff).
Turns of `Cores` for whole replies would have been less code, but sixteen large ones would hold up a small one for a second.

With a proxy of 40 MB/s in front of three nodes, 8 queries of 7 MB and half a query of 24 MB a second, for 75 s, one run each:

| | small: median, slowest, s | large: median, slowest, s | large that hung | hedges |
|---|---|---|---|---|
| before | 0.55, 3.9 | 6.4, 28.7 | 3 of 38 | 109 |
| 3038fff | 0.81, 2.1 | 5.8, 7.7 | none | 8 |

That load never reached a refusal, so only a simulation has shown the link's backlog as pressure.

**The cores had the same flaw.** A flood keeps hundreds of small jobs waiting, and an equal share beside them is nearly nothing. At ten times full load 700 queries timed out, and up to 64 in a run here. Sending a job to the
front at 15 s failed two simulations, since three giants then stop everything. The oldest now gets every third turn from 5 s on, and a fresh query that a flood has held for 25 s gets 503 (0a452aa). None has timed out here since.

## The targets, measured

Three nodes, a gateway and the controller on two cores, and the generator on two others: `storm --scale 0.01 --seed 23 --history 15m --queries 12000 --warmup 45s --calm 25s --duration 70s`. Two such setups shared a machine.
A ramp held 476 queries a second, so a second site of 750 beside the 200 is twice that. Each row is one run, in ms. The calm p99 is high because summaries were still warming.

| flood | build | write p99 | established p99: calm, during, 15 s after | rules' p99: calm, during | answered a second | refusals' p99 | timed out | new panels on summaries, s |
|---|---|---|---|---|---|---|---|---|
| second site | a8b5b9d | 2,414 | 102, 229 failed, 149 | 43, 748 failed | 516 | | none | 37, 40 |
| second site, at 800 | 3038fff | 1,026 | 142, 858, 136 | 39, 731 | 355 | 527 | none | 78, 66 |
| second site | 1cc6e98 | 463 | 108, 543, 50 | 39, 395 | 500 | 197 | 12 | 41, 25 |
| second site | 0a452aa | 387 | 108, 1,046, 60 | 23, 245 | 445 | 207 | none | 55, 47 |
| second site, twice | a few commits later | 537; 273 | 142, 1,215, 68; 175, 565, 65 | 27, 696; 39, 133 | 368; 462 | 548; 113 | none | 47, 43; 15, 15 |
| second site | **4ae73f2** | 1,026 | 176, 841, 52 | 41, 866 | 504 | 521 | none | 9, 21 |
| second site, at 1,500 | 0a452aa | 910 | 128, 2,693, 71 | 26, 731 | 424 | 477 | none | 74, 63 |
| 100 wide queries a second | 1cc6e98 | 201 | 146, 182, 50 | 43, 42 | 42 | 16 | none | 10, 8 |
| 1,500 new shapes a second | fdb6207 | 231 | 217, 205, 64 | 47, 95 | 827 | 64 | none | 8, 8 |
| 1,500 new shapes a second | **4ae73f2** | 618 | 168, 669, 79 | 37, 415 | 989 | 537 | none | 16, 7 |

"Answered" is of the flood. With the nearly 200 beside it, a second site's runs answered over 110% of the held rate. No established panel or rule failed in a row but the first.

**Established dashboards and rules miss their target under a second site.** Their p99 comes from two or three stalls of a second or more in each run. In the run that logged them, the two largest were the gateway's [collections](collector.md).
Taking and refusing the flood leaves the gateway no room for marking, when it shares two cores with three nodes.
The last run of new shapes missed it too, where an earlier one had not. I did not learn whether the host or a change was the cause. The wide flood was not run again on the last build.

### The miss storm

10,000 queries a second for 30 s, with five cores for the cluster and three for the generator.

| build | refused | 95% from summaries after | its answers' p99 | established p99, calm and during | rules' p99 during | cores |
|---|---|---|---|---|---|---|
| a8b5b9d, twice | 73,045; 64,194 | 10; 9 s | 86; 102 | 40, 43; 33, 81 | 42; 71 | 3.0; 2.9 |
| fdb6207, twice | 86,373; 94,667 | 11; 11 s | 1,605; 1,558 | 42, 73; 47, 158 | 66; 94 | 3.5; 3.5 |
| a8b5b9d, with 15 s less before the storm, as below | 27,101 | 4 s | 87 | 44, 69 | 50 | 3.2 |
| giving way once a turn | 22,369 | 4 s | 1,277 | 57, 124 | 58 | 3.7 |
| and a quarter as many open (1cc6e98) | 20,262 | 4 s | 199 | 41, 89 | 97 | 3.4 |
| a8b5b9d, again | 27,834 | 4 s | 67 | 49, 46 | 39 | 3.2 |
| **4ae73f2**, just before that | 25,979 | 5 s | 260 | 73, 67 | 101 | 3.5 |

It was worse than a8b5b9d's, because each query went through the network poller twice and thousands stood open. It now refuses fewer, and its waits are still longer.

## What else was tried

| option | result |
|---|---|
| One measure of blame for a flood's limit, in place of three, on the sums that also find storms (d5b6bb9) | Kept. In the mixed flood's simulation no cheap query is now refused, from first to last. That also took counting small jobs for half in a lasting backlog's pace |
| Letting a blameless query wait 5 s (d5b6bb9, until c9c7dd6) | In a site's mix most are blameless. 2,000 stood open, their timers filled the gateway's run queue, and 510 timed out. With 1 s the simulation refuses cheap queries, so it is 1.5 |
| Warm-up without rests in a backlog (fdb6207) | Kept. New panels got summaries in 19 s, against none within 70 in the run before |
| Warm-up at three times the fresh class' weight | Much better in one pair of runs, worse in the other, and warm-up's CPU was no higher. Not committed |
| No rests in a backlog over 3 s | No help to a cold start, and the wide flood's established p99 was 496 ms. Not committed |
| Nothing established for a minute after a flood | A flood that pauses for 5 s does get established, which cost one run a p99 of 1.9 s. But in one of four runs with this rule the dashboards were never established, probably after a refusal in the cold start, and 55% of their panels failed. Not committed |
| Established queries wait on a gateway from half of the cap, and no longer an eighth (466250a) | Kept, on one pair of runs: 643 against 1,122 ms |
| Ranks by age, passing in groups, a cost for each dashboard | Removed (c9c7dd6). None had shown a gain |

**A cold start can still be refused.** Straight after a bulk load on two cores, hardly a read ends for some seconds, and the pace of the last second makes that look like 15. At 200 queries a second, 4 of 6 starts
had refusals while small jobs always counted for half, and 1 of 4 once that waits for 5 s (4ae73f2). The code before this round had none in 4, run at the same time as those.

## Size, again

By one list of files, 1,736 lines became 1,779. About 100 went, and the link, the oldest job's share and the late refusal came. So it is not clearly less code. Taking out rests or the discount of small jobs made a run or a simulation worse.
