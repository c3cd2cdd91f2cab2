# A short tick, and smaller entries

## The problem

The estate's targets are a write p99 of 100 ms, 12 bytes a sample between members, and six cores. A small cluster had 210 to 290 ms, from the gateway's tick of 200 ms and the primary's of 100, and 24 bytes.
The floor is two round trips and a sync, about 7 ms. [Keys](keys.md) says how noisy the local figures are.

## Entries

A request of the estate has 2,000 samples for 350 shards. In 20 ms of the whole estate, 70,000 samples make this many entries:

| one entry for each | entries | samples in one |
|---|---|---|
| request and shard | 12,517 | 6 |
| gateway and shard, with four gateways | 3,736 | 19 |
| **shard** | 1,022 | 69 |
| team | 3 to 30 | |

Messages and syncs were shared already. So gateways now send at the same instants, and a primary merges their floats for a shard. That needs no change to the protocol, and none to its argument.
One log for a team would save the rest, but positions, fences, checkpoints, copies and caches all go by shard. **It was not built.**

**Wrong guess:** we put an entry at 2 µs a copy. It takes about 7, in some 25 cache misses across the shard, its links, the log's index and the marks. At 20 ms that is a core for the estate, so the tick is 30 ms.
A write with new series takes two ticks, and those are a tenth of all, so 40 would leave no room under 100. The tick doubles while commits are slow.

| 1.8 million of Harborline's series, three nodes and two gateways; single runs | write p50; p99, ms | nodes, ns a sample | syncs a second | bytes a sample |
|---|---|---|---|---|
| before | 121; 228 | 1,508 | 65 | 17.4 |
| keys, and 20 ms | 38; 112 | 4,024 | 297 | 22.0 |
| keys, 30 ms, and applying beside the sync | 35; 67 | 2,858 | 217 | 20.8 |

The first row also lacks that day's changes to the store. **So a lightly loaded cluster pays for its waits:** 0.6 cores more here. Entries are bounded by the shards and the tick, so that cost does not grow with the load.

**And an overloaded one catches up more slowly.** We sent the first scrapes of 4 million series, at a million samples a second, to four busy cores that could not keep up. With the table and the long tick they took
0.89, 1.07 and 1.26 million a second, and with keys and the short tick 0.68, 0.59 and 0.83, alternately. That is why the tick now doubles. In one lighter pair of runs, doubling took the nodes from 2,408 ns a sample
to 2,243, which is within the noise. Full load on an idle machine has not been timed.

Applying was serial up to 128 KiB of entries, and came before the sync. At full size that made a round 27 ms long, of which the log took 1. A worker now gets 32 KiB.
We also fetch only the tracks of the lanes that a queue has, and the next entry's shard ahead. `BenchmarkEstateTicks` could not tell that from noise: 2,159 ns a sample before, and 2,360 after, in one run each.

Every request touches all nodes, and a node's batch waits for its slowest shard. So the p99 is set by whatever holds a large shard's lock for over 40 ms, anywhere in the cluster.

## Bytes

Values were not the cost. Half of the estate's are below 8, and they average 1.2 bytes. Heads, times, refs and each entry's own fields were.

| bytes a sample, in ticks as full as the estate's | gateway to primary | each backup | all, with replies |
|---|---|---|---|
| keys in the old records, by arithmetic | 9.8 | 6.2 | 22 |
| packed records, in `BenchmarkEstateTicks`, with no churn | 7.0 | 4.5 | about 16.5 |
| the same at full size, with churn and a tick of 20 ms | 8.0 | 5.6 | 19.6 |

**The target of 12 is missed.** It was derived for a gateway that sends refs. A key takes 4 bytes where a ref took 1.3, and nothing on the first hop knows a last value. These are estimates of what is left:

| not built | would save | why not |
|---|---|---|
| steps from each series' last value and time | 2.7 | A copy forgets last values when it restarts, so they cannot be in the log. On the link they need a fall-back, and a look-up and a second encoding on each copy, about half a core |
| Huffman codes for each frame | 2 | About 0.15 cores, where CPU is the larger miss |
| two bytes of key for a sibling | 1.1 | kube-state-metrics has 100,000 siblings |

## CPU

With the first version, the estate took 10.2 cores on the nodes and 3.85 on the gateways. **The target of six is missed.** Applying was 30% of the nodes' share, and over a third of that is waiting for memory:
a sample that a queue has dealt out touches five or six lines on each of three copies. Checkpoints and merges were 27%, system calls 10%, the collector 9%, and resolving keys 6%.
Keying, which was half of the gateways' share, has since fallen from 460 ns a sample to 200.
