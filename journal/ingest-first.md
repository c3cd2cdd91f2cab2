# Ingest first

## The problem

With three times the queries on 400 nodes, writes fell three minutes behind ([separate machines](scale.md)). [Pacing](shared-cores.md) bounded long scans
and warm-up. It did not bound short exact reads, summary reads, upkeep, or anything on a gateway. A sender has one request in flight, so once an
acknowledgement takes about a second its backlog only grows.

## Method

`tidemark-bench run --seed 23 --warmup 0s` against a fresh cluster with three gateways and 256 shards, in memory, with the generator on another core.
Every figure is **one run on a shared machine**, whose load average was about 100 when I looked. The same build failed 41% and 56% of panels in two runs of D,
the second while it was being traced. Other work landed between the builds. None of this has run on separate machines.

| setup | cores | scale, history | queries a minute | spread |
|---|---|---|---|---|
| A | 10 nodes on 2, gateways on 2 | 0.04, 30 min | 100,000 | 4 |
| C | 8 nodes on 1, gateways on 1 | 0.02, 20 min | 45,000 | 4 |
| D | the same, with `GOMAXPROCS=4` | 0.03, 15 min | 24,000 | 3 |
| E | 12 nodes and the gateways on 1 | 0.02, 15 min | 13,000 | 24 |
| N, which is not overloaded once warm | as C | 0.02, 15 min | 5,000 | 4 |

## Where a write waited

Execution traces of 3 to 4 s on A, where the median acknowledgement took 24 s:

| | three nodes | two gateways |
|---|---|---|
| most goroutines runnable at once | 163 to 594 | 2,678 to 2,980 |
| a write goroutine's wait in Go's queue, mean and longest | 5 to 31 ms, 371 ms | 62 to 120 ms, 1,142 ms |
| its longest wait for a lock | 30 to 879 ms | none, and 1,903 ms |
| the longest assist to the collector, of any goroutine | 311 ms | 3,241 ms |

A node's threads waited in the kernel ten times as long as they ran. So there are two queues, and their lengths multiply. Locks and assists were long only in the processes
that were collecting. Each gateway had 13,000 goroutines, and every waiting round woke 20 times a second.

## The options

| setup, seconds | build | write p50 | write p99 | panels failed | from summaries |
|---|---|---|---|---|---|
| C, 80 | before | 24,038 | 43,238 | 48% | 9% |
| C, 80 | 1 | 506 | 2,274 | 54% | 31% |
| C, 80 | **7** | 399 | 2,229 | 48% | 35% |
| D, 90 | before | 841 | 4,892 | 27% | 9% |
| D, 90 | 1, twice | 440, 521 | 2,438, 3,815 | 41%, 56% | 31%, 25% |
| D, 90 | 2 | 784 | 3,523 | 80% | 12% |
| D, 90 | 3 | 2,274 | 11,511 | 81% | 14% |
| D, 90 | 4 | 368 | 1,482 | 42% | 29% |
| D, 240 | **7** | 317 | 1,773 | 30% | 62% |
| E, 150 | before | up to 174,124 in a stretch; 74% never acknowledged | | 74% | 3% |
| E, 150 | 3 | 2,142 | 12,971 | 54% | 42% |
| E, 100 | 4 | 527 | 2,774 | 37% | 53% |
| E, 100 and 80 | 5 | 287, 347 | 1,264, 2,079 | 46%, 61% | 48%, 34% |
| E, 80 | 6 | 387 | 1,468 | 50% | 40% |
| E, 150 | **7** | 387 | 2,274 | 42% | 51% |

1. **A brake on exact reads** (aa66c3e). A probe times a timer and a yield in Go. Above 20 ms, exact reads get a falling share, and running summary reads and queries are
   bounded. Old rounds tick less often, which I did not measure apart.
2. **A short queue with a deadline on each node**, in place of the scaled backlog (9c4a3eb, removed in f945457). It lost. My guess is that nodes refuse different reads,
   so that few queries get all their shards.
3. Option 2, with a probe that also yields to the kernel. Exact reads sat at their floor, and writes still took seconds. On E, warm-up had 21% of the nodes' CPU,
   upkeep 20%, summary reads 11% and exact reads 6%, and each kept a thread runnable.
4. Option 1, with **a rate for each of the four kinds of work** and half the floor. On E the probe saw 10 ms with about 30 threads waiting for the core.
5. That with the yielding probe (bd0e581), which saw 35 ms.
6. A limit of 35 ms, and a slower fall (b5da69c).
7. **Armed only by a slow write** (9840dd2). Kept.

Not built: threads of low priority, which [lost before](shared-cores.md). And feedback from the gateway's write time alone, which a failover or a slow disk would trip.

## The load that is no overload

On N the cold start is the nodes' busiest time, and writes get through it. Each pair ran at the same time, on different cores.

| build | panel p99, off and on | panels failed | write p99 | nodes' cores |
|---|---|---|---|---|
| 5 | 866, 1,882 | 0, 0 | 440, 407 | 0.45, 0.47 |
| 6 | 1,215, failed | 0, 122 | 611, 761 | 0.56, 0.68 |
| **7** | 1,721, 1,179 | 0, 0 | 467, 419 | 0.56, 0.51 |

That is why the brake must be armed. With 7 it never came on while queries ran, so the differences in the last row are noise. In the last 30 s, the panels' p99 of
each 10 s was 100 to 123 ms without it and 86 to 113 ms with it. That pair left 14 s between the history and the queries, and the others none: the import itself arms the brake.

## Wrong guesses

- That exact reads were the load to hold back. What counts is how many threads want a core, whatever they do.
- That a late timer shows the kernel's queue.
- That busy cores are reason enough to brake.

## Refusing only what lasts

The independent checks then saw 503s with no flood: 3 in a clean rolling restart on shared cores, and about 1,600 in the 20 s after a power cut. A failover's slow write
arms the brake, busy cores take it to its floor within a second, and a query was refused 2 s later. So the brake now delays at once, but a queue must stand for 30 s
before any of it is refused (83c02f3). All runs are single, on a shared machine; "before" is option 7.

| setup | build | write p50 | write p99 | panels failed | alerts failed |
|---|---|---|---|---|---|
| C | before | 415 | 1,424 | 63% | 58% |
| C | a. grace, and rules first | 10,953 | 27,908 | 79% | 80% |
| C | b. a, and no grace above 2,048 waiting | 624 | 3,034 | 65% | 77% |
| C | **c. b without rules first** | 454 | 3,189 | 71% | 65% |
| E | before | 427 | 2,229 | 47% | 84% |
| E | a | 618 | 5,404 | 73% | 54% |
| E | b | 432 | 4,090 | 62% | 43% |
| E | **c** | 391 | 3,034 | 49% | 74% |

- **A grace by time alone lost** (a). On C writes collapsed after 30 s, when the first clients timed out. Many open requests seem to be a load of their own.
- **Rules first** gave one-step queries from no dashboard the front of the gateway's queues and 10 s of patience. On E it halved the failed alerts, but more panels failed and
  writes were slower. On C, where nodes refuse, it did not help. It was not landed.
- The node first counted waiting workers, not queries. A unit test caught that helpers multiply them, so that 1,000 reads passed for 2,048. E's row c and the first F run still counted workers.

The checker's restart run, with both builds side by side on three cores, had 790 refusals for overload before and **none** after. Nearly all followed the restart of every member, where queries
now took up to about 20 s. The rolling restart itself was clean on both. With three such clusters on three cores the shortage never passed: build a refused from about 40 s after
the old one, and then nearly as often. A stopping node there waited about two minutes for its relief, on both builds.

Setup F is 12 nodes and one gateway on one core, at scale 0.025 with 16,000 queries a minute. **Neither build keeps its writes within seconds.** Their p99 was 25 and 58 s before,
and 37, 41, 54 and 59 s after, with every write acknowledged. A third run of the old build shared its core with another test, and left writes unacknowledged. With no brake, most were never
acknowledged. After the first pair I took the difference for a regression; the runs are too noisy to say.

## Busy cores that are no query overload

The starved fault run (seed 11) **failed** with option 7: 374 refusals, and `add-node` was not whole after 180 s, against 53 s with no brake. With the grace no query was refused, but `add-node`
failed again. The brake stayed armed while it was on, and those cores never come free: a trace showed a wait of 45 to 70 ms with no fault, while a gateway's writes took 0.2 s.
So one slow write held warm-up at 3/64 for as long as the cores stayed busy.

I traced every probe and write, in builds that were otherwise as below. All runs are single, on a shared machine. Another test shared the cores during i and the start of ii, and C's generator
shared them with the fault run in both. The fault runs are short ones (3 to 7 faults after 60 to 80 s of warm-up). They are diagnosis, and I did not run one on the old build.

| build | `add-node` whole after | C, write p50 and p99 | E, write p50 and p99 |
|---|---|---|---|
| before (6001c48) | not in 180 s, in the full run | 454, 3,189 (above) | 299, 1,637 |
| i. on only while the process' writes average over 0.7 s | 60 s | 25,772, 44,994 | 31,762, 47,762 |
| ii. as before, but only from 25 reads a second over 10 s, and for 30 s after a slow write | about 60 s | 1,078, 7,655 | 11,173, 25,015 |
| **iii. ii with 50 reads a second over 5 s, and warm-up at 8 times the allowance** (5fac1c1) | 40 s | 387, 2,121 | 611, 6,861; and 477, 3,221 |

- **Write time alone lost** (i, never committed). A node cannot tell the two cases apart by it: its writes took about 0.1 s in both, while on E the gateways' took 0.7 s and their senders fell behind.
- **The number of reads** tells them apart better. In the fault run a gateway got about 19 a second and a node about 30, with peaks of 150 in faults. On E they got about 70 and 50 to 200, and on C 250 and 600.
  I had guessed 5 and 10 from the run's flags, so ii left the nodes braked most of the time. With iii the gateways never braked, and the nodes for at most 16% of any 10 s.
- **The 50 is fitted to these setups**, and the margin is under a factor of two on each side. Better, and not built: a gateway that tells nodes when its writes are late.
- I changed the threshold and warm-up's rate together, and do not know each one's part. Nor do I know why ii did so much worse than iii on the setups; the shared cores may be all of it.
- **E got worse.** The import no longer engages the brake, so it comes on a few seconds into the flood, and nodes let go after 30 s. The first run's 6.9 s is its first 10 s, after which the p99 of each 10 s was
  1.2 to 4.1 s. Over 80 s, 48% of panels failed against 24% before; the second run, of 120 s, failed 36%.

## What is left

- The full starved run had not been repeated on iii when this was written.
- Under 50 reads a second nothing is braked, however heavy they are. Above it, busy cores and one slow write every 30 s still keep the brake on, whatever fills them.
- **The clusters did not climb all the way out.** On D, failed panels fell from 87% in the worst 10 s to about 11% after 200 s, with 85% from summaries and the nodes' core still
  full. On E they stayed at 15 to 45%. I did not find the highest rate that these cores can serve warm, so these rates may be above it.
- Where writes were only late, more reads now fail: 27% against 42% of panels on D, with option 4.
- An alert rule with no summary is an exact read like any other. On E, 73% of them failed, against 49% before.
- The acknowledgements' p99 is still 2 to 7 s. It does not grow.
- A node queues summary reads without limit. If they alone overload it, gateways give them up for the exact path.
