# Toward the roofline: every run on separate machines

Many parts were redesigned at once, each measured by itself in its own entry. This one says what the whole did as they landed. The method is in [docs/scale.md](../docs/scale.md).
Each run had fresh machines, whose speed varies, so a difference of a quarter between rows may be no more than that.

## Full load, 400 nodes, seed 29

| commit | what had landed since the row above | panel p50 / p99, ms | first load p99 | ad hoc p99 | cores | anonymous GB |
|---|---|---|---|---|---|---|
| a8b5b9d | | 21.6 / 180 | 3,970 | 689 | 55 | 209 |
| 14ea265 | [the scheduler](scheduler.md), [write ticks](write-ticks.md), [bundles](fewer-nodes.md), [quantiles](quantiles.md), [readers](hot-shards.md) | 14.1 / 126 | 832 | 472 | 53 | 176 |
| 9ec81a6 | [columns](columns.md), [siblings](siblings.md), [wide replies](wide-replies.md) | 12.6 / 98 | 440 | 217 | 29 | 123 |
| 9494ce0 | a larger summary budget, one replica for an expression, pacing on gateways, bounded plan versions | 14.8 / 129 | 761 | 255 | 33 | 140 |
| the targets | | 40 | 300 | 150 | 24 | 105 |

**The last row is worse than the one before, and I do not know that the machines explain it.** For them: stages in which our code takes no part were slower too, such as the client's unzipping
(1.2 ms a panel against 0.9), and two fleets shared one network of tunnels. For the method: the cores of 9ec81a6 are from two minutes and the last row's from ten. Against: warm-up was 13% of the nodes' profile, where it had been 3%.
The two commits should be run side by side.

## What the tail is

The old guess was that ordinary panels wait for a core. It was probably right for 0.1.0, where a panel of one host had a p99 of 101 ms. It is no longer. The mean of the slowest hundredth, in ms:

| commit | HTTP and body, between gateway and client | gateway to nodes and back | waiting for a node's core | work on the slowest node | merging and evaluating |
|---|---|---|---|---|---|
| 14ea265 | 74 | 24 | 39 | 47 | 22 |
| 9ec81a6 | 99 | 18 | 7 | 14 | 16 |
| 9494ce0 | 129 | 27 | 12 | 21 | 17 |

On seed 29, one popular dashboard puts 1.16% of panels at 12 MB of JSON, so [the p99 is that panel](roofline.md). We expected other seeds to be far quicker for that reason. Seed 97 was slower, at 155 ms: half of its tail is
fleet-wide panels from summaries, with 5 MB of partial results each, 75 ms of work on a node and 95 on the gateway.

Nodes at 9494ce0: exact reads 16%, summary upkeep 15%, warm-up 13%, log and apply 9%, summary reads 8%, checkpoints 4%, the collector 4%. Ingest alone, a minute after the bulk load at 9ec81a6, was 9.4 cores against a target of 5.

## Ten times the queries, from cold

| commit | gateways | panels failed | from summaries | write p99 | what broke |
|---|---|---|---|---|---|
| 14ea265 | 4 | 42% | 23% | over 78 s | Admission judged the best replica and the read went to any. Hung queries used up the gateways' file descriptors, so senders could not connect. Backfill had 1% of the CPU, so the overload could not cure itself |
| 9ec81a6 | 8 | 22% | 56% | 0.7 s | The budget was full. A version of 26,870 changes toppled the one-core leader, and the next one made 48,000 changes in 20 s, which took hits from 65% to 39% |

Both collapses were invisible on a dozen nodes, where the scheduler had passed its floods. The cures for the second (5,000 changes a version, costs that a new leader inherits, a larger budget) have run only at four times the queries, with no election.
There the nodes already use 104 of their 200 cores, and each further query costs 41 ms against a target of 9. So ten times needs cheaper queries first, and no scheduler will give it.

## 1,000 nodes

ccd6ac4, with default settings, held 30 million series and 100,000 queries a minute through a power cut and a partition with no failure. 0.1.0 was overloaded there by 40,000. Hot shards took 471 readers, 369 of them new copies,
and some reached the bound of eight holders. The busiest node was still at 5 times the median; the simulation had said 2.5 to 4.3.

The step to 400,000 was lost to my script. One generator was still checking answers when the next run was due, so that run lacked an eighth of the load, and I stopped it.

## Next

1. Fleet-wide panels: fewer groups moved for `topk` and by-instance leaves, and a read just after a step that does not visit members.
2. The exact path of ad hoc queries, 40% of the nodes' CPU at ten times the load: opening records, checksums and selection, not arithmetic.
3. Summaries' stored steps, a third of the nodes' heap there. A full budget on one machine makes the same trouble at full load.
