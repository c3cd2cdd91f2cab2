# The changes for headroom, checked

A model that wrote none of it checked the confirmation of reads by the news, tails, short entries and the packed copy. It found one stale read, which 5db64c39 mends.

## The stale read

1. A backup restarts and rejoins before a view names it. The view is in epoch E, and writes count as of E + 1. The writing gateway tells the news of E + 1, once.
2. A reading gateway starts, has a gap, or hears of a deletion or a move. It learns E from peers.
3. The real E + 1 drops a replica whose clock stands still. The writer has told of that epoch, and says nothing.
4. The reader has an old map, asks that replica, and accepts its reply from E.

It was found by reading. The simulation's random worlds had every ingredient, and their 300 seeds passed.
Now only the epoch of a committed entry counts as told. The price is one more commit for each write until a view names the restarted member, which is long only while no controller takes views.
The same commit tells of an epoch that has fallen, as after all folders are put back under a running gateway.

## Stranded replicas in real processes

A build with `-overlay` let a test stop one node's lease clock and protocol, freeze one gateway's map, and send that gateway's reads to that node first.
On 12 nodes another gateway then wrote, and the first was asked 30 times. The control is a build whose `hint.Epochs` admits every reply.

| scene | stale answers: control | mended |
|---|---|---|
| a backup is stranded; a primary; a node that also holds a news shard | 30 each | 0 |
| a deletion follows, and no write; a metric's move | 30 each | 0 |
| a news shard's replicas all restart, one on an empty disk | 30 | 0 |
| a cluster of 0.3.0, upgraded and not finalized | 30 | 0 |
| two of a news shard's replicas are paused | 0, since no round holds | 0 |
| the four steps above, twice | 30 each, with the rule before 5db64c39 as the control | 0 |

The first version of this test passed with the control too. A cluster of exactly 12 nodes stops using the news once one is marked down, so a fault test of the news needs more.
`accept-loss` and a restore were not tried with a stranded replica.

## Records under faults

`tidemark-bench chaos` ran on two or three cores of a machine whose load average was 40 to 350. The first three rows are of 7894f710, and the next two of db290130, which has the fix.

| flags | faults | acknowledged writes | answers | promises broken, targets missed |
|---|---|---|---|---|
| `--scale 0 --calm 5s --seed 7` | 44 | 15,240 | 18,504 | none; `pause-node` has a p99 of 38 ms |
| `--scale 0 --calm 5s --seed 21 --nodes 12` | 44 | 15,595 | 19,025 | none |
| `--scale 0 --calm 5s --seed 22 --nodes 15 --widen` | 44 | 21,519 | 26,188 | none |
| `--scale 0.002 --history 20m --pairs both --seed 24 --nodes 15` | 12 | 4,025 | 5,058, and 96 against Prometheus' engine | none |
| `--scale 0 --calm 5s --seed 23 --nodes 18` | 44 | 15,625 | 18,810 | none |
| `--scale 0 --calm 5s --seed 25 --nodes 15 --widen`, of 71978160 on eight cores | 8 | 2,750 | 3,472 | none |

All its processes share a clock, so it could not have found the stale read. It sends no deletions. The longest write took 30 s, in a flurry.

## The store

Reading found no fault in tails, short entries or the packed copy. Two new differential tests pass: windows of pairs across checkpoints, and odd floats through a move.
The tests of moves compared values as text, in which a stale marker is any NaN. They now compare bits.

## Changed tests

| commit | verdict |
|---|---|
| 8ce54ac7 | Stricter: both sides of the limit of age, and the limit of size alone. It calls `trimLog` itself, but `TestLogStaysBounded` fails if upkeep does not. |
| 7894f710 | As strict for the new rule. `hotPart` went from 3 to 6, and the test's loads doubled with it. No case there has lasting heat between the two, so it does not hold the new value in place. |
| 2f5b4ec5 | Existing cases only pass the number of nodes. |
| 35292e81 | One assertion is reversed on purpose, and two are added. A source whose catch-up always takes over 500 ms now never freezes. `FreezeTimeout` went from 1 s to 3 s, which loosens the product's bound on a write's wait. |
