# The collector, the compiler's profile and other settings of a whole process

Unless a line says otherwise, runs are on one virtual machine of eight cores, once each, with the generator on cores of its own.

## How I knew

In a flood, established dashboards were fast in most seconds and took over a second in a few. A trace of the gateway showed a mark phase of more
than a second with hundreds of assists in it. Of the time that goroutines were blocked, a third was at one cache's lock and a seventh inside assists.
That gateway's 260 MB held 1.3 million objects, nearly half of them parsed queries. On 400 nodes a gateway's 1.8 GB is mostly bytes. The old rule gave
the first 104 MB of room, and the second as much again as its heap, since it took marking to cost the same for every megabyte.

## What was built

- **Room follows the measured cost of a collection**, by the old balance of 16 GB for a core. It is [8 GB since](strips.md#resident-memory-at-full-load).
- **The process starts its own collections**, with the runtime's goal twice as far away. The runtime starts at 70 to 95% of the room, and
  drafts every allocating goroutine when that turns out late. Its goal cannot be moved during a cycle, since setting it waits for the cycle's end.

| 400 nodes at full load, seed 29 | 9494ce0, 4 gateways | 7c76686, 8 gateways |
|---|---|---|
| a gateway's room, as a share of its live heap | up to 95% by the rule | 20 to 33% |
| marking, as a share of the nodes' CPU | 3.9% | 3.3% |
| anonymous memory, the sum of the peaks | 140 GB | 108 GB |

Most of that fall is not the collector's: summaries' old steps moved to a file meanwhile, and the later run was shorter. Nodes kept about the room that they had, a third of their heaps.
Halving it would save about 7 GB and cost about a core, by the formula, so I left it. On the gateways the rest is live: results and the table of series.

**It did not cure the stalls.** A cycle still had 320 assists, and lasted 1.5 s on a gateway that shares two cores with three nodes. Marking takes a quarter of two
cores by the clock, and the process gets less than one. See [the scheduler](scheduler.md#a-gateway-that-is-itself-the-bottleneck).

## What lost

| option | result |
|---|---|
| Returning all free pages after each collection | At 0.03 of full load, nodes held 387 MB against 438, on 0.55 cores against 0.47. Not committed |
| Room of up to twice the live heap (1cc6e98, until 81d09cc) | Cost is measured by the clock, so on full machines it reads high. At ten times full load nodes were already at the old bound, with marking at 3.4% of their CPU |
| `GOMAXPROCS=1` for four nodes and a gateway on two cores | Median panel 14.4 and 15.4 ms against 12.7 twice; p99 84 and 50 against 78 and 110; 0.42 and 0.41 cores against 0.43 and 0.47. No clear gain, and a wide read would lose its second core |

## The compiler's profile

Four pairs of runs at 0.02 of full load and 10,000 queries a minute, both builds at the same time, changing cores between pairs. The profile came from other machines and an earlier commit.

| | with | without |
|---|---|---|
| cores | 0.87, 0.82, 0.75, 0.75 | 0.89, 0.84, 0.78, 0.76 |
| median panel, ms | 12.6, 10.4, 8.9, 8.8 | 12.5, 10.8, 8.7, 9.3 |
| a cold build, seconds of CPU | 306 | 260 |
| the program, MB | 35.9 | 35.2 |

That is about 2%, since much of the time is system calls and cache misses. It was kept. Its real price is that `go vet ./...` and `go test ./...` compile everything twice, so CI turns it off.

## The median panel on one machine

[One machine](one-machine.md) found it slower than 0.1.0's. I did not find one cause, and cannot show that it is gone. `--scale 0.1` on 32 cores, 22 s timed, alternately:

| seeds 71 / 72 / 73 | a8b5b9d | c9c7dd6 |
|---|---|---|
| median panel, ms | 6.9 / 5.7 / 6.5 | 7.7 / 5.0 / 12.1 |
| p99, ms | 25 / 135 / 37 | 25 / 46 / 44 |
| the generator's own median delay, ms | 1.1 / 1.1 / 1.4 | 1.4 / 1.1 / 1.7 |
| seconds that cores waited for the host | 19 / 53 / 19 | 7 / 1 / 101 |
| cores | 2.1 / 3.1 / 1.2 | 1.5 / 1.6 / 1.1 |

On three cores at 0.03, a8b5b9d had a median of 12.6 ms, and two builds of today 10.5 and 8.9.

A small panel meets no timer, no pacing and no exchange between gateways. In the quietest run its mean wait was 1.3 ms in the generator, 0.9 in HTTP, 0.7 on the gateway, 1.4 on the way to a node
and back, 1.3 for a turn and 1.1 of work. A trace shows why: a dashboard's panels come together, and this kernel tends to wake their threads on one core. A connection's reader stood for 6 ms after waking another
thread, while reads ran one after another. Two things of ours added to it, and were changed without a gain that this noise would show:

- Threads kept the monitor's timer slack of 0.5 ms, for which they sleep before they take a goroutine. A timer reset one thread a second, and after three minutes a few that did work still had it.
  Now enough threads start with the usual slack (5b12475).
- A worker went through the network poller whenever any goroutine was runnable, even with idle cores (27d3c0e, after the table).
