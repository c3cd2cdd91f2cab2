# What a read frame costs

## The problem

On 48 nodes a query sends 11 or 12 frames, about one to each team of replicas that holds its shards, and a dashboard sends 20
queries at once. In a profile of those nodes, answering reads was 7% of their CPU. Go's monitor thread was 20%, and its scheduler 17%.

All figures are from three cores of a busy shared virtual machine, where a wake-up is dear.

## One frame

A throwaway program asked 12 of 48 idle processes, through `rpc`, for 30 µs of work each. The figures are CPU and context
switches for a frame, from one run of 3,600 frames. Repeats differed by about a tenth, and by more on the gateway.

| | node, µs | switches | gateway, µs | node in a burst of 20 queries, µs | gateway |
|---|---|---|---|---|---|
| before | 224 | 5.3 | 97 | 136 | 64 |
| **no goroutine for each call, and one wake-up for a round** | 242 | 6.2 | 102 | 101 | 45 |
| that, and handlers' goroutines reused | 211 | 6.0 | 101 | 108 | 45 |
| **the second row, and raw system calls** | 171 | 2.9 | 87 | 84 | 38 |
| raw, reused, and a yield before replying | 157 | 2.8 | 88 | 77 | 39 |
| the same, and at most one write a millisecond to a node | 161 | 2.8 | 85 | 82 | 37 |
| raw, and the handler on the connection's reader | 114 | 1.1 | 83 | 66 | 40 |

The bold rows were kept. A timer slack of 500 µs, to slow the monitor thread, took a node from 232 to 205 µs in another run, and
from 163 to 154 with raw calls. It was not worth changing every timer.

**Raw system calls.** An ordinary `read` in an idle Go process wakes the monitor thread, which then sleeps 20 µs at a time until the
process is idle again. A socket that never blocks does not need it. But while it sleeps nothing is preempted, and a process with
all cores at work takes no frame until its next timer, up to 250 ms away. So a frame of 4 KiB wakes it, and so does a read that
has run for half a millisecond. This is on Linux only.

**The handler on the reader** takes a third off what is left. But the whole process is then deaf while a read waits for a lock or folds a wide
shard, and I saw no way to guard against that without arming a timer, which wakes a thread too. I left it.

## Fewer frames

I expected most from merging a dashboard's reads. Its panels chose the same replicas, by a hash of the dashboard. A light read of a
summary that found another just sent to its node waited for that reply, or 2 ms, and all that had waited left in one frame.
That is `5a19546`, removed in `c5a192f`.

These are 48 node processes under `tidemark-bench run --scale 0.001 --queries 5000`, with 35 s timed. Each pair ran at the same time.

| | frames a query | gateway's writes a second | nodes' wake-ups a second | nodes' cores | gateway's cores | panel p50, ms | p99 |
|---|---|---|---|---|---|---|---|
| not merged | 10.6 | 770 | 14,700 | 0.59 | 0.103 | 34 | 185 |
| merged | 8.0 | 773 | 14,700 | 0.58 | 0.105 | 31 | 205 |
| merged, always waiting 2 ms | 7.8 | 757 | 14,700 | 0.56 | 0.093 | 26 | 137 |
| not merged, raw calls | 10.6 | 731 | 10,900 | 0.51 | 0.090 | 25 | 201 |

A quarter of the frames went, and no wake-up. The frames that come close enough to merge already share a write. On 400 nodes fewer
still would meet. A query asks about one node of each team already, so choosing replicas has little left to give:
[placement](series-placement.md) decides the number of frames.

## Before and after

The same load and method, on two seeds. No checked answer differed.

| seed | | nodes' wake-ups a second | nodes' cores | gateway's wake-ups | gateway's cores | panel p50, ms | p99 |
|---|---|---|---|---|---|---|---|
| 1 | before | 15,300 | 0.61 | 1,170 | 0.108 | 32 | 171 |
| | after | 10,700 | 0.53 | 810 | 0.087 | 26 | 265 |
| 2 | before | 11,700 | 0.48 | 1,600 | 0.126 | 21 | 187 |
| | after | 7,100 | 0.38 | 1,100 | 0.098 | 15 | 140 |

That is 1.1 and 1.5 ms less CPU for a query. The p99 went both ways, and rests on one or two dashboard loads. On seed 2 writes
stalled in both clusters while the machine's disk was saturated, so its cores are nearly all reads. With three times the samples,
in one earlier pair, the nodes saved 4% and the gateway 18%.

## Writing without a goroutine

`Send` and `Start` must not block, so each started a goroutine to write, and that woke a second thread. Now the socket under TLS never waits: it keeps what the
kernel has no room for, and only then is a goroutine started. Frames of up to 64 KiB are written by their sender, in one system call however many TLS records
they take. Writes are also served on the connection's reader, and answered by whoever commits them (545f957).

Connections kept two buffers of up to 1 MiB each, which was 2.3 GB in the 400-node cluster. They share a pool now.

I again left reads on goroutines of their own. Every way to arm a fallback for a handler that blocks, be it a timer or a second reader, wakes a thread, and
without one a read that waits for a lock holds up its gateway's others.

## The monitor thread

Go's profiles do not sample it. They accounted for 35.7 of the nodes' 42.9 cores at full load, and in `perf` it was 23% of a node under ingest and 33% of an idle one.
After any ordinary system call in an idle process it polls every 75 µs, 50 times, and an fsync keeps it polling throughout.

I changed the timer slack of a running 24-node cluster from outside, in turn. Each figure is 12 s:

| each second | node: CPU, ms | wake-ups | gateway: CPU, ms | wake-ups |
|---|---|---|---|---|
| the default of 50 µs | 18.2, 16.2 | 218, 195 | 71, 69 | 943, 855 |
| 1 ms, for that thread | 12.0, 16.0 | 105, 113 | 51, 58 | 561, 575 |
| 1 ms, for all threads | 10.8 | 95 | 48 | 516 |

An empty gather was no slower. Setting another thread's slack takes a privilege, but a thread inherits it. So a node or gateway sets 500 µs and
executes itself again, which costs 30 ms at the start (8537a26). The other threads go back to 50 µs, because a thread that wants to steal a goroutine first sleeps for its slack.

## What is left in a frame

On 400 nodes at full load, reading frames was 2.7% of the nodes' profile, writing them 2.7%, and Go's scheduler 4.2%, for reads, writes and heartbeats together. A read's handler spent 4.5% outside scans and summaries, with no part above
1%. Running a small read on the connection's reader could save perhaps half of the scheduler's share, so I again left it, and spent the time on [sending fewer](fewer-nodes.md#pod-hints).
