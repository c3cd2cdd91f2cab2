# Repair runs on what serving leaves

## The problem

Losing a zone was nearly free, and taking it back failed queries for a minute. The invariant wanted was: repair runs on what serving leaves over, and a member takes traffic only once it can serve it.

All runs here have 24 nodes, three gateways and three controllers as processes. Each zone has one core, and the load and a balancer have a fourth. Other work shared the machine, and sometimes those cores.
Each figure is one run, so trust the counts and not the times. Zone a's processes took up to twice their CPU time whenever zone b's core was busy, and zone c's did not. Those two cores are probably one physical core.

## A zone is killed for 40 s

12,000 queries a minute, with about 40% of the cores busy before.

| build | failed while down | failed of 15,100 after the start | where | slowest write, s |
|---|---|---|---|---|
| before | 18 | 2,265 | all at the returning gateway | 19 |
| the first five changes below, with keys on the primaries | 1,821; 626 | 3,963; 1,603 | a surviving gateway | 18; 16 |
| and no rescue for a flap, and cheaper deltas | 41 | 227 | a surviving gateway, and only fresh queries | 9 |
| and a quicker recall of keys and replay, on four other cores | 0 | 0 | | 2.2 |

In the last row the panels' p99 was 0.1 to 0.2 s before, up to 0.9 s while the zone was down, and up to 1.7 s in the 40 s after its start. So it misses three times.

The changes were not measured one by one. These are what each did to the counts.

| change | why | seen |
|---|---|---|
| No stand-in while the other warm replica serves | A shard that has lost one replica is down at the next loss anyway, so a third set of summaries protects nearly nothing | the survivors' warm-up stays at its usual level |
| Saves include the newest steps | Most panels read only the 70 minutes that were left out | 562 parts took saved steps, and the returned nodes were warm about 10 s after they were in sync |
| A returning replica is cold, and its node is asked last | It was asked first from the moment that it was in sync | 0 failures at the returning gateway |
| The class `repair` | Warm-up takes a third of the cores under a backlog, since it is the cure. That is wrong if another replica answers | |
| A gateway recalls what is established, and waits for the nodes beside it | It took every dashboard for a flood | no established query was refused in the third row |

**The second row was a surprise, and its cause was another repair.** A failover now also computes the series' keys, so a starved survivor missed its heartbeats for a second.
Its shards then had one live copy, so all were *rescued*: copied at once, unpaced, and still after the node was heard again. That made 224 copies and 500 maps in two minutes, where the first row has 90 maps.
A gateway with a tenth of a core could not keep up with those maps, so it sent writes to old primaries for minutes. A rescue now waits 8 s if the shard was short already, and is called off once the shard is up.
Waiting in every case was tried first. It would have delayed the rescue of two nodes that die together, which a test rightly forbids.

**Maps were 30% of a node's CPU in the first 12 s.** A view of two names its arbiters in a required field. For any text with such a field, the decoder encoded its result again and scanned both texts.
It now does so only if a strict decode finds an unknown field, and maps fell to 10%. A gateway that had lost the leader also decoded the same deltas from every node, for a fifth of its CPU.

At 25,000 queries a minute the cores were full before the fault, with the build before and the last one alike, since other work shared them. About half of the panels failed throughout, and the last build
also refused established ones and 15 rules. So nothing is known of a zone's loss at that rate. Nor was an absence of 30 minutes run, in which the zone's shards are rebuilt, or a doubling of the cluster.

## What was not built

| option | why not |
|---|---|
| Catching up in turns of `repair` | After 15 s writes wait for a learner, and a Work that makes no progress for 3 s drops its node. So a slower catch-up stalls writes. Reads keep away from the node instead |
| A gateway that probes its own cores before it is ready | Replay now gives way, so the probe would pass just before the catch-up takes the cores. The map says which nodes are recovering |
| `recovering` as a field of the member | It needs a new level, where `cold` is understood by 0.5.0. The price is two more map entries for each warm shard of a node that restarts |
| Refusing queries that lost their summary to a fault | It would fail established panels. Upkeep gets more weight under their backlog instead, which only a simulation has shown |

## A tenant's backlog

A second tenant sends 15 minutes of 480,000 series from 96 requests at once, beside a quiet tenant's dashboards.

| | the quiet tenant's panel p50, ms | p99 | write p99, s | the backlog took, s |
|---|---|---|---|---|
| before | 474, from 9 | 2,664, from 75 | 3.2 | 74 |
| paced, twice | 25, from 10; 25, from 11 | 667, from 93; 895, from 104 | 0.9; 1.3 | 212; 234 |

A node cannot put a write off, since it applies a shard's log in order and live writes are in the same log. So the gateway holds old samples back, with the controller that paces copies.
The hard part is the floor, since a backlog that drains more slowly than its sender scrapes never ends, and a gateway does not know that rate.

| floor | result |
|---|---|
| a fixed rate, or a share of the time | Not built. It is below some senders' rate |
| raise the rate while the backlog's mean age does not fall | Not built. The mean rises whenever a quick sender finishes, so it is mostly noise |
| refuse what has waited too long | Not built. By arithmetic a request would lose the race often enough for an import to give up |
| **a request waits at most a quarter of the time that it spans, and 10 s** | Kept. It needs no state, and a queue with one request in flight drains at over twice its rate |

**The p99 misses three times, and the floor is why.** 96 requests that each pass within 5 to 10 s are 0.6 million samples a second, so the pace never had a say. The worst seconds were the first, when all of them are decoded and their series are new.
A flood of queries, or of live samples, is not paced by this.

## A slow disk

The comparison with the peers began at 0.5 s a batch. It now begins at half a tick, since a write waits for two batches. With one node at 0.4 s a sync, writes took 0.83 s for 20 s.
Then the node was out and `status` named it, and the cluster took 100% of the writes. Before, it took 40%, and senders ended 55 s behind.

## A restart of everything

All processes are killed for two minutes, at 12,000 queries a minute. **This is not solved.**

| build | first panel, s | queries that failed after it | panel p99 over 1 s until |
|---|---|---|---|
| before | 50 | nearly all, until the benchmark gave up at 60 s | |
| replay always gives way | none; the benchmark gave up | | |
| replay gives way only if others serve the shard | 20 | 4,924 | the end, at 170 s |

- **Giving way was a priority inversion.** The gateways used 40% of each core on queries that waited for the replay, which took 43 to 77 s instead of 10 to 23.
- Failures ended at 70 s. A second wave began at 90 s, nearly all at one gateway that missed its heartbeats. Moves for balance had begun 10 s earlier, on cores that were still full.
  They should wait for a backlog to clear, but not if the move is to a new node, which is its cure. That was not tried.
- A gateway's queries poll every replica of every shard while those are down. One shared wait for each shard would cost nearly nothing.

Nodes no longer save their summaries in the same second, which was the suspected cause of a stall of writes at an age of 310 s. The stall was not reproduced, so that remains a guess.
