# Placement that knows capacity

Placement went by live series alone, so a repair could be worse than the fault. With six disks three quarters full, the rebuild of one node filled
the rest and stopped every write. With nine of a zone's ten nodes down, the last got all 256 shards and 448% of its series limit, and new series got 400.

## One check for every copy

A node is given a copy only if all that it holds or has been promised then stays within 85% of its disk and its series limit.

| option | why it lost, or won |
|---|---|
| The receiver refuses what does not fit (not built alone) | The leader would keep choosing that node, and could forecast nothing. It stays as a backstop at 95%. |
| Go by free resident memory (not built) | Caches and the collector fill whatever there is. The series limit is what refuses writes, and it follows from `--memory`. |
| The leader keeps a budget for each disk and node | Rebuilds, balance, readers and `decommission` share it, and a dry run of it gives the forecast. |

| one run each | before | after |
|---|---|---|
| a zone of three is lost, disks at 75% | every write fails; senders 134 s behind after 150 s | none fails |
| one node of six, likewise | the same, 119 s behind | none fails |
| nine of a zone's ten nodes | 448% of the limit; 21 of 25 new pods refused | 85%; none |

A trial with zones of 4, 3 and 2 nodes and disks at 72% failed none of 1,204 requests. It refused three decommissions in under a second each, and left 14 shards at two copies after a kill.
It and a second reading found three mistakes in the first version:

- A node of exactly the advised 87 MB left two copies without a place. The advice now aims at 65% full, not 85%. With that, the advised node made every shard whole in 6 s.
- A full node gave away shards that lacked a copy. Their views kept that node, so nothing was freed.
- The receiver's backstop was never called.

With disks at 58%, a node of the smallest zone left in 19 s, and the fullest disk reached 77%. The price was 22 shards with two copies in one zone, which `status` names.

The share holds when a copy is promised, not afterwards. In that trial one node of 117 MiB later showed 92%, probably from merged files that were still mapped.

## The pace of copies

A node cannot know what its disk or link can carry, so it watches its own writes, as TCP watches a round trip. It also syncs a download every 2 MiB.
The two were not measured apart.

Three nodes took 50 writes and 50 panels a second, open loop, while one copied 616 MiB into an empty folder. The builds took turns. The slow link is
`tc tbf rate 400mbit` on the loopback of all members, for the first 10 s of the copy. All shared four cores, and the disk was busy with other work, so the figures are noisy.
With no copy, writes mostly had a p50 of 4 ms, but once 105 ms, and panels 3 to 6 ms.

| three runs each | MiB/s | write p50, ms | write p99 | panel p50 | panel p99 |
|---|---|---|---|---|---|
| fixed 64 MiB/s | 62, 62, 61 | 49, 4, 4 | 279, 278, 352 | 4, 3, 3 | 9, 7, 5 |
| paced | 251, 252, 67 | 25, 6, 48 | 71, 58, 111 | 4, 4, 4 | 14, 10, 8 |
| fixed, slow link | 46, 47, 47 | 193, 185, 184 | 300, 288, 287 | 92, 88, 88 | 152, 132, 129 |
| paced, slow link | 26, 46, 30 | 132, 161, 127 | 272, 305, 324 | 10, 58, 11 | 186, 273, 272 |

Pacing won for its rate and the writes' tail. It costs panels 3 to 5 ms at the p99. On the slow link it does far worse than in its model: the medians improve,
writes stay slow, and the panels' p99 is worse. An untested guess is that nodes which have just started have not learnt how long a write usually takes.
[A later check](independent-check-of-repairs.md) takes this up, and the 92%.

## `--gone`, and the early decommission

A command that came within 4 s of a node's death found the node up, and so never wrote it off. The leader now waits until it has heard the node or marked it down.

The script for that bug kills two nodes of a shard, and gives two plain commands. The contract now asks for `--gone` there, so the script cannot pass. Two ways to satisfy both were weighed:

- Take a refused connection as proof of death, which tells a killed node from a paused one. But a firewall refuses too, and a killed process can restart beyond a partition.
- Go on from the last copy without writing the others off. They could still be answering reads, which is what the flag is there to rule out.

So the contract won. A copy of the script with `--gone` ended in 10.5 s and lost no sample, where the commands had still waited after 90 s.

## Three known issues

**No expiry while most nodes are down.** A retention is now confirmed only once every quorum of some shard includes a node that has it. So a new leader
that has heard a quorum of every shard knows of it, and samples expire whenever all shards can take writes.

**Full controller disks.** The log's file now owns 64 MiB beyond its end. A spare file to delete in need was rejected, since the program that filled the disk would take that room too.
With another process filling all three disks twice a second, the old build had no leader after 20 s, and the kill of a node then stopped writes. The new one failed over in 3 s, elected another leader, and lowered retention. The reserve can run out, so the issue stays open in that narrower form.

**Shards that restart on full disks** stay open. No one invariant covers it: a reserve would serve the log, but a deletion that is repeated needs new files of any size.
