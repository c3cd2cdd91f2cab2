# Restarting a large node

## The problem

A node of 38 million series took 43 to 49 s to come back after a kill, on eight cores. The target is 10 s for 10 million, and reading a checkpoint alone would take 2.
We took the folder of a killed node with 5.2 million series and 1.3 GB of log, and profiled its start on four busy cores.

We had expected the log's samples to be the cost. They were a fifth.

| seconds of CPU | with the new [layout of series](series-memory.md) | after | what changed |
|---|---|---|---|
| opening checkpoints | 14.7 | 13.5 | labels are put together from the checkpoint's own text |
| counting series for the limit | 14.1 | 1.7 | once, after the replay. Each was counted at opening, at its first sample, and in a review |
| reading entries | 5.1 | 1.8 | the log is mapped, in place of a system call for each entry |
| applying samples and defines | 14.0 | 13.3 | |
| checking the log | 1.3 | 1.0 | on all cores |
| all | 51 | 39 | |

| three starts each, alternately | seconds | of CPU |
|---|---|---|
| 44e84a30 | 17.6, 17.0, 16.2 | 57, 56, 57 |
| 247884b1 | 16.1, 10.2, 10.5 | 36, 35, 35 |

On separate machines, nodes of 35 million series then took 26 to 32 s, which is 7.4 to 9.1 for 10 million. Taking up their summaries took 5 s more.
The largest shards now open and replay first, each on a core. The first half of that came after this run, and has not been timed.

The mapped log counts as resident during the replay. It is page cache.

## Not built

| idea | why not |
|---|---|
| A checkpoint every 5 minutes | It would halve the replay, which is half of the time. But a checkpoint takes 2.5 µs a series, so the estate would pay 1.2 cores all the time, and have smaller tiles. |
| Keys in the checkpoint | They would spare SHA-256 and putting labels together, an eighth of the time, for 11 more bytes a series in every checkpoint and in the bucket. |
| Dividing one shard's work | A shard of 4 million series takes about 20 s by itself, so this is the next bound. Widening it further would do the same. |

So the aim of 5 s is not met. It needs half the CPU again.
