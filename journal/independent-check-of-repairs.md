# Trying to make a repair or a command cause an outage

A model that had written none of [capacity](capacity.md), [outages](outages.md) or [founding](founding.md) read their code, and then ran the real programs on four shared cores.
Nearly full disks were bounded tmpfs mounts. Senders retried as Prometheus does. Each panel was checked against the acknowledged writes, and all samples were read back. Each trial ran once.

| trial | verdict |
|---|---|
| Zones of 3, 2 and 1 nodes, disks 55 to 80% full: a node lost, one added, a disk replaced by a smaller one, restarts | No request failed. |
| Zones of 4, 2 and 1, disks 70 to 78% full, one node at 74% of its series limit: decommissions, two nodes down, the smallest zone lost | The commands were refused in 0.2 s. Requests failed only while two of a shard's nodes were down. |
| Readers of a hot shard on disks of 12 and 30 MB, two of which were then filled; a zone lost | No request failed, but a write took 7.4 s, and readers filled their disks. See the end. |
| Six stops of a whole cluster, in random orders, and a start with one node missing | Writes went on after 2.8 to 5.6 s. |
| Two dead nodes; `--gone` and `--replaced`, also under a new leader | What `status` advises ended each outage. A leader that misses most nodes names none, and takes no command, for its first 30 s. |
| `init` and `--init-until` with old or emptied controllers, and missing volumes; 1 to 100 flipped bits in one controller's log, and 100 in each | No second cluster, and no lost sample or retention. |
| `chaos` with every fault, seed 11 before the fixes and 7 after; 17 faults that mostly overlap, on seven nodes, with seed 23 | Every promise was kept. |
| Two of a shard's nodes cut off with a gateway, and **one** plain `decommission` | **Stale answers.** |

## One plain command was enough for stale answers

`--gone` was asked for only at the second write-off. But two nodes seldom fall silent in the same heartbeat, so the survivor drops the first while it still counts the second.
Once the first is written off, nothing waits for its leases, and the second can be dropped too. With the cuts a second apart, the far gateway gave 12 answers without an acknowledged sample.

Now no node is written off without `--gone` while most of one of its shards is down. The command first waits to learn that of the node's peers too. The same trial is then refused, and has no stale answer.

That also settles the script of the early decommission, which gives two plain commands for two killed nodes. Two behaviours would pass both it and the script that demands `--gone`:

- Go on after one write-off, once the other node counts as lost. That is the bug above.
- Take a refused connection for death. The partition above was a firewall that refused connections.

So it cannot pass unchanged. Its copy differs only in the flag, and ends in 10.5 s.

## Queries that failed in `mute-node`

One run of `chaos` failed a query although only one node was mute. The first guess was a node that was still catching up. But the logs show that a second link, between two
healthy nodes, was silent for exactly as long as the fault. The proxy knew the victim's connections by their source ports, and Linux reuses a port towards different addresses.
One look at a running cluster found two ports that members shared. The proxy now goes by both ports. That run's sockets were not recorded, so the cause is inferred.

## Copies on a slow link

Sixteen copies each had 1 MiB on its way, three times the link's queue, whatever the rate. A node now asks for two chunks at a time.
And the usual time of a write began at the first one, which can take seconds after a start, so some runs never slowed down. It now begins at the quickest of ten.

The method is that of [capacity](capacity.md#the-pace-of-copies), with other trials on the same cores. The first three rows took turns, as did the last two.

| 400 Mbit/s, three runs each | MiB/s | write p50, ms | write p99 | panel p50 | panel p99 |
|---|---|---|---|---|---|
| fixed 64 MiB/s | 47, 47, 47 | 172, 176, 180 | 274, 283, 280 | 85, 88, 87 | 125, 125, 128 |
| paced | 47, 31, 29 | 150, 136, 129 | 267, 308, 284 | 57, 14, 13 | 98, 218, 169 |
| and two chunks | 28, 47, 36 | 115, 150, 120 | 246, 265, 238 | 8, 54, 14 | 93, 124, 103 |
| fixed again | 47, 47, 46 | 176, 176, 173 | 278, 281, 287 | 85, 88, 88 | 125, 140, 185 |
| two chunks, and the quickest of ten | 37, 38, 20 | 109, 128, 108 | 234, 256, 217 | 15, 17, 8 | 82, 120, 50 |

Writes stay far above their usual 4 ms, and the cause was not found. With no limit on the link, two chunks copied 251, 252 and 252 MiB/s, against 231, 252 and 233.
The last build copied 120, 274 and 150, at another time and with no control.

## Disks above their promised share

Deleted files stay mapped until a collection. After moves they took up to 25 MB of a disk of 116. A node now collects, at most every 5 s, when they pass a hundredth of its disk.
On disks of 50 MB, where one shard is 4%, they still showed for a while after moves, with one node at 91%, and had gone from all nodes but one at the last look.

## The wait before a rescue

A shard with one copy left now gets another as soon as its nodes are marked down: after 4.1 s. The 20 s remain after a start or an election.
There, with just over half of the nodes up, a third of all shards would be copied for nothing, and unpaced.

## Tests that had been changed

One test of a failed checkpoint had been overwritten. Three checks were lost: that samples stay while a new leader misses most of a shard, that a message which is cut within a field
is refused, and that a small fleet is probed each time. All four are back. No test had taken an early decommission through the controller's handler; the new one fails without the wait.

## Left open

While a log reaches back to a shard's first write, a new holder follows that log and copies no file. A hot shard of 6.5 MB so took 10.5 MB of log before its files, and filled disks of 12 MB.
The excess is at most the peers' log. Counting it needs sizes by shard in the log's index, and always copying would change the protocol for every small shard.
