# A slow disk, and a fleet that starts together

Several fault runs had failed or been slow, and each time the shared disk got the blame. It was slow, but the system made far more of that than it had to.
To have a slow disk without loading a real one, I put the data on tmpfs and ran each member under `strace -e inject=fsync,fdatasync:delay_enter=100ms`.
That models latency only: fsyncs that overlap do not slow each other, which flatters every change below that overlaps them. The cores were shared, and each figure is one run.

`chaos --scale 0 --calm 25s`, six nodes and 1,024 shards, seconds until whole:

| | 100 ms an fsync, before | after | 400 ms, before | after |
|---|---|---|---|---|
| `restart-node` | 54.3 | 2.4 | no leader in 3 minutes, so no cluster | |
| `add-node` | 52.4 | 33.4 | | 80.2 |
| `cut-gateway` | 0.8 | 1.6 | | 1.9 |
| `deaf-controller`, `flurry`, `old-node` | | | | 11.4, 13.0, 15.9 |

| cause | change |
|---|---|
| An election takes three writes on the candidate and three on a voter, and was given 0.7 to 1.4 s. Then it began again. One failed run had 68 s without a leader | The timeout is eight times the recent writes, up to 10 s. The heartbeat's stays, since the leader's lease is tied to it |
| Opening a shard syncs its folder, and a restart opened as many at once as it had cores. So did a node that reloads shards after a pause | 64 at once |
| Each dropped shard had its own fsync, inside the loop that logs writes. After 3 s of that a node asks to be left out of all its views. I take that for why a failed `add-node` dropped one node from 317 shards, and later from 231 | One fsync for all |
| A copy took seven fsyncs in a row, and one for each file | Three rounds: the files together, the rename of their folder, the open |
| A source skipped the fresh checkpoint when the queue for publishing was full, but not when the queue before it was. The caller gave up after 20 s | It waits in neither |
| Every checkpoint synced the store's folder | Once for each shard: four fsyncs and not five |

The proposals that timed out in the logs were a symptom. The controller commits them anyway, one entry for all that wait, and the map comes with the next heartbeat, so
I left that timeout alone. The election's test fails after two minutes without the change.

A `flurry` that took 50 s fits the restart: it ends with nodes starting. I found no record of the `cut-gateway` of 15.7 s, and three runs of it took under 2 s after the cut.
One `lose-node` on two starved cores had a write of 12.9 s, in the minute in which I started 200 processes on other cores. I had not kept its logs, and in two more the longest took 3.2 s.

## The epoch that no one had asked for

The check was wrong. I ran the floods again and printed each shard that it would report, as seen every 250 ms. There were two. In both, balancing had made another replica
the primary while the flood changed the loads, and a few seconds later had changed that back: epochs 1, 2, 3, and the same placement at both ends. The check now follows
the placement throughout. It also allows a shard that was settling at the first look the views that it was owed, and no more. I saw no such case, but the controller does end a move before its last views.

## A cold start

200 nodes on one core and a controller on another. Then all but three nodes were killed, and one of the three was restarted.

| | before | after |
|---|---|---|
| until 1,024 views | 17 s | 13 s |
| members marked down | 88 | 0 |
| dials a second, by the restarted survivor and by another | 35, 4 | 1.9, 0.4 |

- [Earlier](fleet.md) the leader was not allowed to doubt silence, because that is slower when a zone is lost. Now it does so only while many processes are new: 50 ms for each
  that started in the last two minutes, so 4 s up to 80 of them and 50 s for 1,000. Shards fail over without it. It has not been run with 1,000 nodes.
- The back-off is in the two callers that made the dials, claims and heartbeats between peers. In the connection pool it would also have delayed the search for a controller, and
  an emptied controller counts on being called within a second before it founds a cluster.
- A start no longer writes the whole plan again, but that was the smaller cost. `BenchmarkWholePlan` writes 40,000 summaries in 32 ms and loads them in 215 ms, which for
  1,000 nodes on 6 cores is 36 s. A node with a core of its own does not notice, so I left the load, which checks every leaf.
