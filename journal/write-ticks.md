# What a write costs in a large cluster

## The problem

At full load ingest alone took 9.7 cores of 400 nodes and 4 gateways, and added 7 ms to the p99 of an empty gather. A node takes only 22,500
samples a second, copies included. Its cost was in 62 frames, 18 fsyncs and 750 wake-ups a second.

Local figures are from a scale model with the same load on each node: 24 nodes, 64 shards, 4 gateways, the secret on, and
`tidemark-bench run --scale 0.05 --queries 1`, all on four reserved cores of a busy virtual machine. CPU is from `/proc`, for 20 s that hold almost no
checkpoint. The same build differed by up to a half between runs, with the load on the other cores. Counts repeat.

## The roofline

For 3 million samples a second, 133 teams of three nodes, and five ticks a second. A wake-up with cold caches costs about 100 µs here.

| stage | least work | cores | 0.1.0, from the 400-node profile |
|---|---|---|---|
| snappy | 250 bytes a sample, 90 ns | 0.3 | 0.3 |
| walk and hash | 70 ns | 0.2 | 0.3 |
| find the series | 32 sequential bytes, 10 ns | 0.03 | 0.5 |
| merge and encode | 25 ns | 0.1 | 0.2 |
| HTTP | 1,500 requests at 100 µs | 0.15 | 0.15 |
| frames | 12 for a team and tick: 8,000 a second, at 100 µs for both ends | 0.8 | about 33,000 a second |
| log | one fsync for a node and tick: 2,000 a second, at 300 µs | 0.6 | 10,000 a second, 1.5 |
| apply | 9 million samples, at two cache misses | 0.7 | 1.3 |
| heartbeats and timers | 8 wake-ups a second on each node | 0.3 | 1.2, by the scale model |
| in all, without checkpoints and compaction | | 3.2 | |

## Ticks with phases

Every gateway sent every primary five frames a second, all in one burst, and each of a team's three nodes led some of its shards.

| option | frames for a team and tick | |
|---|---|---|
| 0.1.0: primaries gather on a 100 ms grid | about 50 | Every node of the cluster wakes at the same two instants. |
| one grid for gateways and nodes | 36 | It lost before ([fleet](fleet.md)), and makes the burst worse. |
| a phase for each team | 36 | Each node still fsyncs for its own entries and then for its peers'. Not built alone. |
| **a phase for each team, and one primary** | 12 | A primary does little more than a backup, so nothing is lost by making one node lead all. |

| each node, a second | 0.1.0 | with phases (8fc2f7e) |
|---|---|---|
| frames received | 62 | 16 |
| fsyncs | 17.5 | 5.05 |
| wake-ups | 753 | 178 |
| CPU, ms | 28.4 | 10.8 |
| p99 of an empty gather, ms: idle, and under ingest | 3.9, 16.6 | 4.4, 4.5 |
| acknowledgement p50, p99, ms | 187, 314 | 195, 219 |

That build also has [the changes to sockets](messages.md#writing-without-a-goroutine). A later, noisier run gave 4.5 and 7.2 ms for the gather.

A request now waits for the last of 32 phases, which is a whole tick. So phases are only for steady traffic in clusters of 16 nodes or more.
Counting requests, as [the pacer](ingest.md#when-a-round-leaves) does, cannot tell the two kinds of sender apart once departures are spread out. What does is that
senders who wait for each reply keep the number in progress at its peak, while independent arrivals stay below it by about its square root.

I first took the phases from the wall clock. On 400 separate machines clocks differed by tens of milliseconds, most rounds took 64 to 128 ms, and the
acknowledgement p50 was 311 ms. So each reply now carries the primary's clock, and a gateway shifts that primary's phase by the least lag of the last four.

Those figures are for a tick of 200 ms. It is now 250, since 0.1.0 had a p50 of 281 ms on those machines. A tick of 500 ms would halve what is left of the frames and fsyncs, and [saves a fifth](#counting-everything). But Prometheus sends at most 50 requests of 2,000 samples at a time, so that would
cap one server at 200,000 samples a second.

## On 400 nodes

Ingest alone, just after the bulk load, took 6.7 cores on the nodes and 2.7 on the gateways (9ec81a6). So the target of 5 was missed, and by far. The 9.7 of 0.1.0 is
from another day, and was not measured again. These machines are about half as fast as the roofline assumes.

| cores, from profiles of 40 s | |
|---|---|
| nodes: apply | 2.1 |
| the log | 0.8 |
| frames | 0.75 |
| Go's scheduler | 0.55 |
| outside the profile: the monitor thread, and switches | 1.6 |
| gateways: decoding and look-up | 0.9 |
| rounds and replies | 0.6 |
| HTTP and the scheduler | 0.6 |
| outside the profile | 0.5 |

Under queries the acknowledgement p50 and p99 were 287 and 463 ms, against 281 and 1,482. The empty gather was not timed there.

Half of apply is cache misses, at three dependent levels. In `BenchmarkScatteredApply` a loop for each level went from 101 to 90 ns a sample, and was kept.
`PREFETCHT0` in assembly gained about as much. A loop for the first level alone gained nothing.

## A mistake: vetting on the reader

To spare a goroutine I checked each frame on its connection's reader. Past half of the series limit that takes long, so the gateway's probes went unanswered,
it sent everything again through relays, and a full bulk load on one machine fell to a fifth of its rate. The scale model never came near the limit. Frames that are
large or define series now get a goroutine (cfaec75). A load of 190 million samples near the limit then took 26 s, against 37 before and 21 for 0.1.0, in one run each.

## Counting everything

The 9.4 cores held no checkpoint. So the second round measured over a whole period: the scale model at `--scale 0.06`, with both builds side by side on one machine of eight cores,
from three minutes after the load, for 600 s. CPU is the threads' run time from `/proc`, so it includes the monitor thread and the switches. One millisecond a second on each node is 0.4 cores at full load.

| each node | before (2cb139d) | after (9d627d7) |
|---|---|---|
| CPU, ms a second | 12.6 | 9.7 |
| times that a thread ran, a second | 95 | 68 |
| frames, bytes and fsyncs a second | 13.6, 109 kB, 4.3 | 13.3, 109 kB, 4.2 |
| checkpoints | 24.6 | 8.5 |
| anonymous MiB: at the end, and peak | 73, 86 | 86, 96 |
| p99 of an empty gather, ms: idle, and under ingest | 6.2, 8.6 | 6.0, 9.1 |

So the nodes take 3.9 cores on this machine where they took 5.0, and the gateways as before. On the two-core machines of the large runs the same work has cost a half to four fifths more. **The target of 5 is missed.**
The gather was timed while two more clusters were loading.

A second such run, with d0e635a and nothing else on the machine, gave 11.9 and 8.8 ms a second, 92 and 58 runs, and peaks of 85 and 94 MiB. Its gathers had a p99 of 23 and 21 ms when idle, and 39 and 41 under ingest.
I do not know why both builds were so much slower then, so **the target of 2 ms is not shown.** The longest acknowledgement was 1.2 s before and 5.9 s after, with a p99 of 323 and 411 ms. Most runs of two minutes had such a
wait too, with either build, so I suspect the start, when every gateway defines every series and shards still move. I did not find when it came.

| what a node cannot do without | estimated limit, ms a second | after, by the shares of a profile |
|---|---|---|
| 22,500 samples: decode, four cache misses for a run of siblings, append | 1.6, as when the page tables are in the cache | 3.0 |
| pack and merge them, and save 90,000 series | 0.7 | about 1.3 |
| four syncs of the log | 0.9, the best below | 1.7 |
| 13 frames each way, at 40 µs | 1.1 | 1.6 |
| six wake-ups from idle and four from the disk, at 100 µs | 1.0 | about 2 |
| in all | 5.3 | 9.7 |

With the gateways' 1.3 cores for snappy, hashing and HTTP, the limit is about 3.5 cores on this machine. What is left is spread evenly, at under twice its limit.

| tried | effect | |
|---|---|---|
| [a checkpoint every ten minutes, and its labels as they lie in memory](store-ingest.md#a-longer-period) | 127 to 60 ns a sample | kept |
| ticks ride on the writes, and two timers are the kernel's (35fc15f) | 95 to 68 runs a second | kept |
| floats decoded with a table of masks (76debbc) | 17 to 10 ns a sample | kept |
| [the log writes over zeros](#the-log) (b4bed5d) | 2% of a node | kept, for the disk's sake too |
| a tick of 500 ms | 19% of nodes and gateways, with some heartbeats still in between | No. The acknowledgement went from 240 to 482 ms, which halves what one sender can do. I found no way to tell a sender that is held up from one that is always late. |
| prefetching three steps ahead, in assembly (49a2a23) | a fifth of applying, and 2% of a node | removed |
| warming the end of each timeline too, and 256 samples at a time | none: 4.93 s of applying against 4.98 | not kept |
| huge pages for the whole heap | 23% of applying, and 4% of a node | No. Memory went from 64 to 91 MiB on a node, and from 79 to 263 on a gateway. |

A stopped or postponed Go timer still wakes the poller and the monitor thread at the time for which it was set, since it stays in its heap until then. Such a wake-up cost about 200 µs. A `timerfd` can be put off for nothing.
A backup now wakes six times a second: for four frames, the controller's reply and its chores.

Not tried: a third replica that only logs, and takes its files from the primary. It would save a third of applying and packing, about 0.6 cores, but could not answer a late read or take over at once.

## The log

27 kB every 240 ms, each way in turn, 120 times. CPU of the calling thread and the wait, in µs:

| | ext4 without a journal | with one, on a loop device |
|---|---|---|
| append and `fsync` | 393, 995 | 279, 2,465 |
| append and `fdatasync` | 386, 1,078 | 286, 2,475 |
| **overwrite, and `fdatasync`** | 240, 652 | 180, 947 |
| append with `O_DIRECT` and `O_DSYNC` | 302, 794 | 205, 2,199 |
| overwrite with those | 220, 621 | 152, 865 |

`O_DIRECT` needs padding, and a second way for file systems that refuse it. Recycled files would keep deleted samples, and hide a torn write among stale ones. So the next segment is filled with zeros ahead,
unless the log is fast. In the scale model the log's share of a node's profile fell from 18.3% to 15.9%, the zeros included, which is less than this table promised.

## Series in the order of their scrape

Finding series was a third of a gateway's work on writes: one cache miss each in a hash table of 600 MB. A target's series come in the same
order at every scrape. So entries now lie in the order in which they came, and the index is searched only when the next entry is not the one (464938a).
`BenchmarkLookUp`, 12 million series, on shared cores:

| ns a series | hash table | in order |
|---|---|---|
| runs of 400 | 62 | 10 |
| runs of 20 | 62 | 43 |
| no order at all | 62 | 131 |
| bytes a series | 54 | 43 |

A sender with no order is slower, since it takes two misses. One whose order has changed, as Prometheus' does with its number of queues, is followed:
one in eight of the requests that were mostly guessed wrong is stored again in its own order.

## Gateways' memory

A gateway peaked at 10 to 14 GB while history was loaded. It could hold an eighth of its memory in requests, and made 209 bytes of garbage for each sample.
The garbage was a bug: a committed request had no samples left, so its pool took the buffer for oversized and dropped it. With that mended,
`BenchmarkWrite/history` went from 150 to 74 ns a sample. Requests in progress now stop at 512 MiB.

## The collector's room

A node had at least 128 MiB of room, which is 51 GB over 400 nodes. Marking costs about 0.3 ms for each live megabyte. If a core is worth 16 GB, the cheapest
room is the square root of 5 s times the live heap times the rate of allocation. For the profiled node, with 194 MB live and 4 MB a second, that is 62 MB:
26 GB less in all, for an estimated 0.8 cores more. The cap went from 512 MiB to 96 MiB, or nearly the live heap if that is more. With half the live heap, gateways at ten times
the queries spent 18% of their CPU on marking, two fifths of it in the queries themselves.

## New series

VictoriaMetrics wins the survey's case because it acknowledges before it indexes. So I timed until a query counts them all: 240,000 new series from 50 connections,
on four cores, six times. VictoriaMetrics is Debian's 1.79.5 on one node, with `-search.latencyOffset 1ms`; newer versions flush sooner.

| s | acknowledged | queryable |
|---|---|---|
| 0.1.0 | 0.9 to 1.7 | the same |
| 23cb687 | 1.1 to 1.5 | the same |
| VictoriaMetrics | 3.0 to 4.0 | 7.5 to 7.8 |

Copying label sets whole should have saved an eighth, by the profile. These runs are too noisy to show it.
