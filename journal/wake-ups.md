# What wakes an ingesting node

## The problem

On 400 nodes ingest was two thirds of the cores at full load. A node should wake for four ticks and one round of chores a second.
Two counts showed that it did far more:

- A trace of one node's system calls had 14 to 16 separate wake-ups a second. Most were Go timers, and each of those runs threads about six times.
- The nodes' own counters on 400 machines had **11.4 fsyncs a second**, with a median of 9.7. Gateways sent 833 write frames a second, where 151 primaries need 604.

## Method

18 nodes in three zones, 64 shards, four gateways, the secret on, `GOMAXPROCS=2`, and `tidemark-bench run --scale 0.045 --queries 1`. So a node
applies 22,500 samples a second, as at full load. Two builds ran at the same time on four cores of a busy machine, without PGO. CPU is the threads' run time
from `/proc`, over 20 to 60 s. Those windows hold few checkpoints and no compaction.

## Timers (02160e69)

| timer | wake-ups a second, before |
|---|---|
| the watch on each gateway's connection for reads | 2 for each gateway |
| the watch on the data folder | 1 |
| the report to the planner | 1 |
| the reply to a heartbeat | 1 |
| the collector's pacer, once it had slipped off the pulse | 1 |

All now fall on the pulse. Its phase came from the process id, which is 1 in every container. That did no harm until heartbeats followed it, so it is now random.

| each node, three pairs | before | after |
|---|---|---|
| ingesting: CPU, ms a second | 10.2, 9.0, 9.9 | 8.3, 7.1, 7.6 |
| times that a thread ran, a second | 133, 123, 130 | 80, 67, 71 |
| idle, just after the start: CPU | 4.5, 4.5, 4.9 | 3.0, 2.9, 2.7 |

## Senders that are always late (35250feb)

[Hurrying](senders-behind.md) took the benchmark's late 1% for a backlog. They are about 18 senders at full size, and each of their hurried requests goes to about half of the
primaries between two ticks. **A scale model hides this**: it has one such sender, and showed 4.1 to 4.6 fsyncs. With the 270 late sources of full size put into
the model, it showed 10.

| how to tell the two apart | outcome |
|---|---|
| the age of the samples is constant | No. So is that of a queue which needs just over four requests a second. |
| the batch is full | No. A gateway does not know a sender's limit. |
| a budget for hurried requests | No. Six late senders look like two that are held up. |
| **hurry on trial, and go on only while the age falls** | Chosen. The series with the least key stands for the sender. |

A backlog can fail its trial during an overload, so everyone gets another 3 s each minute. By arithmetic, one in a thousand punctual requests was also hurried, because a
batch waits for the scrape that fills it. That is 1.5 a second at full load. The threshold went from 1.5 to 2 s, which makes it 30 times rarer. I did not measure that part alone.

| each node, three pairs, with 270 late sources | before | after |
|---|---|---|
| fsyncs a second | 10.0, 9.7, 9.8 | 4.8, 4.5, 4.6 |
| frames received | 25.5, 25.3, 26.4 | 16.4, 16.0, 16.2 |
| CPU, ms a second | 12.8, 13.1, 13.5 | 9.3, 9.2, 9.6 |

The cost falls on queues that the tick does hold up. With `--sender-sources 75`, in one pair, they were at most 2.4 s behind where they had been 1.8.
A backlog of 25 s drained at 3.5 to 4.9 times the live rate with both builds.

At ten times the queries all senders fell behind, and gateways sent 1,370 write frames a second to nodes that were slow already. So a tick is now halved only while it is
longer than commits take (45b1bd89). That is tested only on a simulated clock.

## On 400 nodes

Single runs on different machines, with other changes in between.

| at full load | before | 3cbcae8c |
|---|---|---|
| a node's fsyncs a second: mean, median | 11.4, 9.7 | 5.7, 4.4 |
| a gateway's write frames a second | 833 | 616 |
| write p99, ms | 364 | 379 |
| cores for ingest alone: nodes, gateways | 8.4, 1.9 | 5.5, 2.1 |

**The target of 5 cores in all is missed.** At ten times the queries, with a zone's power cut, senders fell 11 s behind where they had fallen 46. The target is 5.

## What did not pay

| tried | gain | why not |
|---|---|---|
| the log gives up its core with `entersyscallblock` | the monitor thread runs 14 times a second instead of 19; 0 to 2% of CPU | too little for a link into the runtime |
| that, and a monitor thread that polls every 2 or 3 ms (959f6059, removed in 7a9ad921) | 3 to 7% of nodes and gateways, at 20,000 queries a minute | The panel p99 was 121, 131, 180 and 135 ms, against 92, 142, 95 and 108. |
| `O_DIRECT` for the log | 194 µs a sync instead of 217, or 1% of a node | needs padding and a second path |
| huge pages for the program's code | none | |
| huge pages for a small node's whole heap | about 7% | doubles its memory |
| the same for full stretches only | none that I could measure | |
| no hand-offs between threads, bounded by `GOMAXPROCS=1` | at most 7% under ingest, and 10% at 8,000 queries a minute | Not built. A process is deaf while its only running thread works. |
| a higher price for new peers in `assign` | primaries for each node: from 1.04 to 1.01, in its simulation | see below |

The second row is from four pairs, and `O_DIRECT` from 120 syncs of a throwaway program. The other timings are single pairs.

## What is left

A node of the model makes 242 system calls and 68 context switches a second.

| share of its CPU | | least that it could do |
|---|---|---|
| applying, and checkpoints | 37% | |
| frames: TCP, TLS, vetting and the protocol | 26% | 13 frames for a team and tick, which is what it sends |
| the log | 11% | four syncs |
| heartbeats, reports and chores | 12% | one round a second |
| Go's scheduler and monitor thread | 9% | |
| the collector | 3% | |

- On 400 nodes, 91 held shards of two to four primaries, and each primary costs a node four fsyncs a second. By the table above that is about a tenth of the nodes' ingest.
  The simulation of `assign`, given the same loads, splits almost no team. I did not find what split these.
- A frame between replicas takes two packets, since each direction has its own connection and the acknowledgement travels alone. A call and its reply take three.
- A gateway that gets under eight requests a second does not use phases. With 16 gateways the model's nodes did 11 fsyncs a second, for 16 ms.
- **Writes still fall behind on a machine that is far overloaded.** With all 18 nodes on one core at 50,000 queries a minute, a write took 0.8 s in the median, and senders fell 39 s behind.
  In traces of four nodes, the goroutine of the log spent 23 to 37% of the time in its system calls, at about 30 ms each, and a connection's reader waited 8 to 45 ms for a core each time it woke.
  Waits for the shards' locks were at most 5%. A shorter time slice for the log's thread (`sched_setattr`, from Linux 6.12) might help, and was not tried.
