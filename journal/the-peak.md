# The peak: late senders and full cores

## The problem

The estate ran on six nodes at 10,000 queries a second, with the nodes 45% busy. Then a third of the senders began to catch up two minutes while a third of the pods were replaced.
Before any fault, 3% of the queries were refused. After a zone's loss for a minute, the cluster took 2 of 3.4 million samples a second for five minutes.
Senders fell 190 s behind, and 12 to 15% of all queries failed. No checked answer was wrong.

## What held the writes

| minute after the backlog began | million samples a second | requests in the gateways | a request's mean, s | a round's mean, s |
|---|---|---|---|---|
| 1 | 5.2 | 576 | 0.21 | 0.15 |
| 2 | 3.5 | 876 | 0.48 | 0.37 |
| 4, as the zone returned | 2.05 | 921 | 0.87 | 0.59 |
| 7 | 2.1 | 951 | 0.88 | 0.42 |
| 11 | 8.1 | 778 | 0.18 | 0.13 |

The senders have 960 queues, each with one request of about 1,940 samples in flight. Nearly all were busy, so **the rate was set by a request's time.** Above 0.55 s, the backlog grows.

- **It was not the pace of backlogs,** at least in the second minute, which has the only profile. Requests spent 1% of their blocked time there, and 97% in rounds.
- **Applying was slow, but not for its work.** It was a quarter of the nodes' CPU. Yet on the slowest node a task took 40 to 80 ms on average, and some waited 135 ms for a worker.
  Up to 12 workers shared Go's eight cores with eight turns, whatever the writes' wait. A round ends with its slowest shard.
- **The locks were hardly ever in use.** The series limit's lock has 42% of the delay that the mutex profile blames on mutexes, and is held for about 0.05 of a core.
  So we take it that its holders and woken waiters lacked a core. No trace confirms that. It is taken under a shard's lock, so that shard's reads wait too.
- **Of the reads' waits for a shard's lock, 56% were in `Position`.** `Moves`, `Removed`, `Suspects` and `Floor` had another 20%. None of them reads a sample.

## Three rules

| rule | how |
|---|---|
| The start of a read takes no lock | A writer publishes the position, floor, listing and moves as it unlocks the shard. That is before `Apply` returns, so a read still sees all that was acknowledged. It costs an allocation for each unlock |
| A read that waits for a feed or a backup holds no turn, and does no work | `Worker.Block`. It replaces the feed's loan of a core, whose wait still counted as work. The read goes on at once afterwards, since it may hold the lock |
| Once a write has waited 10 ms for a worker, the workers get up to half of the cores | `Cores.KeepForWrites`. Turns get those cores only while they are idle, so workers that wait for locks waste none |

## On one machine

`tidemark-bench run --workload estate --scale 0.04 --seed 77 --history 2m --warmup 2m --duration 60s --backlog 2m --rollout --queries 48000`.
Three nodes, a gateway and a controller shared three cores, each with `GOMAXPROCS=2`. The slice `services` was given up, since at a scale of 0.3 it writes only 22,000 samples a second.

**Each row is one run, and the full test suite shared those cores, with a load that kept changing.** So the rows do not measure any rule's gain.

| build | the machine's load | the backlog took, s | other senders behind, s | write p50, ms | panel p50; p99, ms | failed of 48,000 | wrong answers |
|---|---|---|---|---|---|---|---|
| before | about 170 | 88 | 5.5 | 427 | 299; 17,139 | 9,508 | 0 of 100 |
| before, again | 8 to 20 | 63 | 1.3 | 215 | 95; 1,439 | 0 | 0 of 111 |
| the first two rules | 30 to 45 | 60 | 2.3 | 228 | 108; 2,945 | 0 | 0 of 120 |
| all three | 70 to 80 | 31 | 0.7 | 64 | 26; 454 | 0 | 0 of 122 |

The first two rules alone showed no gain, and a worse p99 on a busier machine. All three halved the backlog's time, but that run also used 2.6 cores where the two before it in the table used 2.95, which we cannot explain.

In the first row it was the gateway that refused, and not the nodes. The backlog shrank in every run. So this is an overload, but **the spiral itself was not reproduced,** and its known issue stays until six machines say otherwise.

## What is left

| | |
|---|---|
| A read of samples that waits for the shard's lock, or for a part's, still holds its turn | The store does not know the worker. The five calls above were three quarters of the waits for a shard's lock |
| Half of the cores may be too few | Then nothing makes the backlog shrink. The next step is to refuse queries by the writes' wait |
| The series limit and the dictionary of labels each have one lock for the node, taken under a shard's | A shard could leave its changes for the holder to count. Not tried |
| A request took two rounds' time in the seventh minute | 665 of 1,084 requests a second were repeated then, from 189 of 1,120 two minutes earlier. Why was not traced |

## Two questions for separate machines

The one run at full size was overloaded before its fault, and the three rules came after it. So each of these gets a cluster of its own, with six nodes and ten minutes of watching after the fault.

1. With queries raised until the nodes are half busy, does a zone leave and return with no failed query, a panel p99 within three times the normal one, and senders under 10 s behind?
2. Does that hold at the estate's own peak: 170,000 queries a minute, a rollout, and a third of the senders catching up?
