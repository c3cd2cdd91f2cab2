# Shared cores

## The problem

Full load on 400 nodes collapsed in a cold start: the median panel took 180 ms, 2% failed, and senders fell four minutes behind. Up to 31
node processes shared a machine. [Admission](admission.md) left a quarter of the cores to writes and summaries, but each process counted
all the machine's cores as its own.

On ten nodes pinned to two cores, with four gateways on a third, we got the same picture (writes 65 s late, 594 panels failed). It showed a
second cause: 46,000 of 207,000 read frames were hedges, 36,000 of them for "silent" nodes, which cost no credit. Reading the code gave two
more. A summary read that was slow for 2 s was given up for a full scan. And a query counted as demand only when it ended, so a wide panel
asked for its summary after it had timed out.

## Method

`tidemark-bench run --seed 23 --warmup 0s` against a fresh cluster with four gateways, so all dashboards open at once on an empty plan. A
small `--spread` makes a few nodes hot, as 24 shards of 400 nodes are. Every figure is **one run on a shared, busy machine**, in ms.
"Before" has the cheaper upkeep and backfill, but none of this page.

| setup | nodes on cores | scale, history | queries a minute, timed | spread |
|---|---|---|---|---|
| A | 20 on 4 | 0.04, 1 h | 40,000, 70 s | 4 |
| B | 12 on 3 | 0.03, 1 h | 32,000, 60 s | 3 |
| C | 12 on 2 | 0.03, 45 min | 32,000, 60 s | 3 |
| D | 8 on 1, both builds at the same time | 0.015, 40 min | 20,000, 45 s | 2 |

| setup | build | panel p50 | p90 | p99 | one-pod panel p99 | write p99 | failed panels |
|---|---|---|---|---|---|---|---|
| A | before | 44 | 238 | 11,979 | 576 | 1,527 | 133 |
| A | pacing, turns, fewer hedges (4f7e31b) | 10 | 58 | 15,210 | 149 | 599 | 224 |
| A | and early demand, overtaking, warm-up first (9ac7b45) | 8.4 | 52 | 1,252 | 140 | 593 | 24 |
| B | before | 15 | 58 | 427 | 201 | 643 | 0 |
| B | 9ac7b45 | 25 | 100 | 624 | 205 | 630 | 16 |
| B | milder pacing (5f3a9b3, kept) | 17 | 64 | 618 | 399 | 553 | 0 |
| B | that with low priority in place of pacing (a933193) | 20 | 129 | 739 | 576 | 1,156 | 0 |
| C | before | 29 | 137 | 901 | 375 | 2,588 | 0 |
| C | 5f3a9b3 | 55 | 532 | 8,712 | 1,738 | 4,518 | 69 |
| D | before | 21 | 379 | 9,817 | 2,274 | 1,687 | 0 |
| D | 5f3a9b3 | 16 | 133 | 5,623 | 553 | 588 | 6 |

On A, the panels' p99 was under 250 ms from the 30th second with 9ac7b45, and from the 60th before. Raw samples scanned fell from 11.4 to 8.1
billion, and on D from 1.28 to 0.92.

**The evidence is mixed.** B was not saturated for long, and gained nothing. On C the kept build lost clearly, and we do not know why: it scanned
4% more, and its first ten seconds were slow for everything, writes included. We suspect the shared host, since the two runs were two minutes
apart, and ran D to rule that out, but did not repeat C. The kept build was not run on A. On D it failed six panels where fair sharing failed
none, with the slowest at 26.5 s: what writes and small reads gain, the largest reads pay.

## The options

| option | result |
|---|---|
| Nice 19 for the threads of long work | Built, and lost. Stop-the-world pauses summed to 21 s against 14 s, and silent hedges were 1,684 against 150. That fits a thread that is descheduled while the collector needs it. Raising the priority again also needs a privilege. |
| Slow down on measured waiting | Kept. The thread calls `sched_yield` between slices, as a blocking call, with no lock held that a read needs. The time that takes is the signal. |
| Wall time less CPU time as the signal | Not built: a read from disk would look like contention. |
| `GOMAXPROCS` as each member's share | Not measured alone. It is no default, and keeps a hot node off idle cores. |
| Long reads one after another | Kept, but not measured apart from pacing. Alone that fails everything under overload, since each read starts just before it times out, so one with no turn in 25 s is refused. |
| Keep a wide result on the node, for the other gateways | Not built. It would need the result cache's whole argument about late samples a second time. Overtaking removes the queued repeats. |
| One scan for a dashboard's panels | Not built. Backfill does share its scans, so it gets the cores first. |
| Wide scans on the replica that is not warm | Not built. It would put a first load on a third of the nodes. |

## Wrong guesses

- That pacing would be enough. It made small reads four times as fast and raised failures, because scans that nobody needed any more stayed queued.
- That waiting 30% of the time means a full machine. One scan beside synthetic work that filled 70% of two cores got 0.07 cores, where 0.45
  were to be had. The limit is now a half, and late scans go faster. That probe varied a lot with where the kernel put the threads, and still
  gave 0.08 in one run after the change.

## Memory

One of 120,000 queries got 422 for needing 118 MiB, an eighth of `--memory 950MiB`. The report does not say which. An hour of 60,000
series with no aggregation is 115 MB, so the limit can be fair. But each helper built its own copy of the groups, so the same query could fit on
two cores and not on eight. Such a read now runs again with one worker.

In that run summaries used 62 of 88 GB, and 39 were over budget, because a budget is a node's and a few nodes hold the large metrics. We left the
shares alone: series, log, queries and summaries may already add up to more than `--memory`. At full load, size it for the hot nodes, 2 GiB.
