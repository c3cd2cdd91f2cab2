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

Both ran 5f2e4b51 on new seeds, with 20 minutes of history and otherwise [the usual method](where-the-time-goes.md#method). Each is one run. Two and a half minutes or less into the timed part, one zone's two nodes
were killed, and they started again a minute later. The runs ended over ten minutes after that.

| | half busy | the estate's peak | must |
|---|---|---|---|
| flags | `--seed 5167 --queries 600000` | `--seed 2741 --queries 170000 --rollout --backlog 2m` | |
| gateways; senders | 5; 3 | 3; 2 | |
| nodes' machines busy before the fault | 48 to 60% | 49 to 74% | half |
| failed queries | **326,518 of 8.4 million, or 3.9%** | **1,169 of 2.2 million, or 0.05%:** 89 panels, 919 rules and 161 ad hoc | no rule or established panel |
| of those, while the zone was away | 0 | 0 | |
| panel p99 of half a minute, ms: before the fault | 1,654 at best | 792 to 3,419 | |
| while the zone was away | 1,089 and 1,845 | 343 and 1,227 | 3 times normal |
| in the three minutes after its start | failed for two of them | 724 to 8,799 | 3 times normal |
| the best half minute of the run | 73 | 37 | |
| senders behind, s | 32 | 12 | 10 |
| the nodes' logs were replayed, s after their start | 24 and 37 | 29 and 43 | |
| every shard had three copies again, s after their start | 65 | 112 for one node, and 174 to 205 for the other | 120 |
| cores of all members | 35 to 39 | 30 | |
| checked answers that differ | 0 of 638 | 0 of 543 | 0 |

**Neither meets the musts, and neither spirals any more.** The earlier run fell 190 s behind and failed over a tenth of its queries, though with more load than either of these. So they do not measure the three rules' own gain.

### Half busy: one starved gateway refuses its share

Nearly all refusals came from two gateways, 262,000 and 69,000, and the other three refused about none. **Over two fifths of the failures came before the fault.** The first lost 40 to 62% of its cores to other guests
for most of the run, which left it less than the 2.5 to 3 cores that its fifth of the load takes. The second refused only in the two minutes in which it lost 30 to 45%. The senders go round robin and never try
another gateway, so that share was simply lost. Once neither was starved, three half minutes had a panel p99 of 73 to 86 ms and no failure.

- The run does not show whether the zone's return alone would have failed a query. Refusals began again as its nodes started, at the starved gateway.
- **Wrong guess.** We had suspected that touching new memory is charged as stolen time. This gateway lost 60% while it held 0.2 GB, before any query. Its memory grew afterwards, with its queue.
- On that gateway, looking for the oldest waiting job took 4.3 s of 40 under the scheduler's one lock, since it walks the queue. We took that for small.
- Parsing took 7 to 13% of a gateway's CPU.
- That walk and [another fault of the scheduler's](storm.md#a-queue-that-fed-itself) were mended after all these runs.

### The estate's peak: the return costs more than the loss

The rollout and the backlog took the nodes from 14 cores to 26. The survivors carried that. When the zone came back, all six machines were 78 to 88% busy for three minutes, and the nodes refused queries in four half minutes.
On the survivors, applying took 28% of the CPU, serving reads 15%, and checkpoints and merges 10% each. The backlog was gone 165 s after it began to drain, and the last failure came as the rollout ended.

- The nodes' anonymous memory rose from 13 GB to between 18 and 23, of the 26 GiB allowed, and fell to about 14 afterwards.
- One returning node found 4,943 saved summaries, and the other none. Why was not traced.
- Two of three gateways lost 24 and 34% of their cores over the run, and up to half at the peak. They refused nothing, but their waits are in every p99.
- `cardinality` took 18 s for the 107 million series, as the run ended.

So six machines hold the estate, with too little to spare for a zone's return within its peak. That is why the sizing gives such a user nine.

## A third question

The sizing gives nine nodes to an estate that has such rollouts. Do they carry a zone's loss and return within the peak, with no failed query?

The flags and the seed were those of the six nodes' peak, the build was 34294d4d, and the machines were others. The zone's three nodes were killed 81 s into the timed part, and started a minute later. This is one run.

**They do: none of 2.1 million queries failed, and none of 553 checked answers differed.**

| | nine nodes | six nodes | must |
|---|---|---|---|
| nodes' machines busy before the fault | 31 to 52% | 49 to 74% | half |
| failed queries | **0** | 1,169 | no rule or established panel |
| panel p99 of half a minute, ms: at the peak, before the fault | 357 and 128 | 792 to 3,419 | |
| from the kill until the rollout ended | 110 to 407 | 343 to 8,799 | 3 times normal |
| in the last two minutes | 49 to 68 | 37 to 71 | |
| senders behind, s | 6.8 | 12 | 10 |
| the backlog of two minutes was worked off, s | 41 | 165 | |
| logs replayed; three copies of every shard again, s after the start | 19 to 28; 71 | 29 and 43; about 190 | 120 |
| cores; peak resident GB | 30; 158 | 30; 160 | |

The worst half minute is 3.2 times the one just before the fault, and seven times [a calm estate's p99](where-the-time-goes.md#the-sixth-question). So the target for waits is missed, however normal is read.
The backlog was gone before the kill, so that part of the peak did not meet the fault. One gateway lost 28% of its cores to other guests, and one node 44% as the zone returned.
The benchmark exits with an error here, since its own limit for senders is 5 s.
