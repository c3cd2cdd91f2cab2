# Confirming reads by the news

## The problem

An answer must hold every write that was acknowledged before its query, whatever the clocks do. The fault is a replica that is dropped while its clock stands
still: its lease looks valid, and a gateway with an old map asks it. So each node asked a peer before it answered. That was two more frames and a second round trip for
each read frame. A node of 400 gets too few reads for them to share one.

A gateway gets many, so the sharing has to happen there. It needs one place that knows of every drop.

| option | verdict |
|---|---|
| a lease on the gateway's clock too | Not built. It would fail when two clocks are wrong, which the fault model allows. |
| the gateway asks the peer itself | Not built. One round trip, but as many frames. |
| ask a majority of controllers whether the map is current | Not built. Writes would need nothing new, but controllers may have old disks, and queries would wait on the planner's process. |
| a primary logs each drop in the news before it commits | Not built. Every failover would depend on another shard's. |
| **the writing gateway tells the news of each new epoch before it acknowledges** | Chosen. New series already work so, and replication does not change. |

## What was easy to get wrong

- An entry can be logged in one epoch and commit in the next. The news needs the second.
- A deletion and a metric's move change a shard with no write to it. They make all shards unknown.
- A restarted backup can be trusted with no new view, while its former process runs elsewhere. I first held commits until a new view, and a test showed that a backup must rejoin with no
  controller. So such a write counts as of the next epoch.
- **That last rule had a stale read**, which another model found by reading (mended in 5db64c39). The gateway told of the next epoch only once, too early for a reader that came later. I had seen that a gap loses
  the early news, and wrongly took it for harmless. My simulation had not met the case.

The simulation checks in every world that a replica which lacks a write is in an earlier epoch and has no quorum. With a gateway on top, it caught three of six planted bugs at first. The rest needed a node that
runs with its clock stopped, and a reader that reaches only that node. At 6a0135ee, 2,000 further seeds of each of the two worlds passed, with 5.2 million reads by the news and 5,591 stale replies refused.
`chaos --nodes 18 --widen` with 16 faults kept every promise.

## What it gains

40 nodes, 128 shards and two gateways with the secret, on four cores of a crowded machine: `run --scale 0.002 --queries 20000`, 25 or 30 s timed. The builds differ only by the change that became b12c9b81, and ran alternately.
That has shared rounds and confirmation by the news together, and I did not time them apart. No checked answer differed on the last three seeds, where I looked.

| seed | nodes' cores, before | after | gateways', before | after | panel p50 in ms, before | after | p99, before | after |
|---|---|---|---|---|---|---|---|---|
| 11 | 0.56 | 0.40 | 0.27 | 0.26 | 10.0 | 8.0 | 40 | 43 |
| 51 | 0.66 | 0.48 | 0.32 | 0.31 | 12.4 | 7.7 | 68 | 51 |
| 52 | 0.54 | 0.42 | 0.27 | 0.28 | 7.5 | 6.5 | 27 | 34 |
| 53 | 0.51 | 0.43 | 0.27 | 0.29 | 8.9 | 8.0 | 40 | 40 |

That is 0.2 to 0.5 ms of CPU for a query, and **no gain in the p99**.

## It made 400 nodes slower

At ten times the queries, the panels' p50 was 40 ms, where an earlier run on faster machines had 13. Four holders of the news shards were among the ten busiest machines, and every query waited for them. A packet costs those machines about
0.2 ms. I had estimated a third of a core for each holder, and thought that bearable. I had tested silent replicas, and not slow ones.

A round asked its third replica after twice the median round. But a slow replica is in two rounds of three, so it set that median. Lateness now goes by the median read. If rounds are slow all the same, queries use peers (cfc2e742).

| holders of the news | before | after |
|---|---|---|
| one of each shard is 20 times slower; fake clock, queries delayed of 3,000 | 3,000 | 4 |
| all of one shard are, likewise | 3,000 | 0 |
| all of one shard run for 5 ms in 25; the 40 nodes above, one run each: panel p50; p99 | 19; 48 | 13; 57 |

That has not run on separate machines. It bounds the harm, and gives up the gain while holders are busy. Several pairs of news shards, of which a gateway reads one, would keep it. So would an assignment that keeps other load off the holders.

## The paused node

`chaos --seed 7` failed with a p99 of 131 to 211 ms in `pause-node`. Six pauses alone gave 11 to 24, so the cause lay in the fault before. A log of slow rounds showed the mark for late reads at 80 to 190 ms, and the average probe at up to 157.
An outage raises that quantile by a sixteenth for each reply, and it falls by a five-hundredth. A median that follows within forty replies now bounds both, and a node that a hedge overtakes is probed. I made those changes together.

| p99 in ms of a pause that follows | `kill-two` | `empty-in-flurry` | `flurry` | `slow-node` | `split` | and `deaf-zone` after `flurry` |
|---|---|---|---|---|---|---|
| before | 21 | 105 | 205 | 22 | 255 | 166 |
| after | 9 | 13 | 26 | 16 | 22 | 15 |

The whole seed then had 13 ms in `pause-node`. **It still failed**, with 36 ms in `restart-node` against a limit of 27. That p99 is the slowest of 96 queries, and a controller's fault 20 s earlier had 132, so I suspect the crowded machine. I did not show that.

On a fake clock with 399 nodes and 800 queries a second, the p99 of the three seconds after a zone falls silent went from 92 to 102 ms to 27. The calm p99 rose from 13 to about 17, which I did not trace.

## Saturated nodes

The first run of 400 nodes at ten times the queries, and the code, showed three ways in which overload fed itself. Each is mended and has a test, but none has been timed by itself.

- Long summary reads took no turns, so any number ran at once and the node reported no pressure.
- A backlog of ad hoc queries sent established panels, which pass it, to the replica that stands by.
- A summary read that queued for 2 to 10 s was given up for the exact path.

The second run still failed 7% of its panels, over a stretch that included the loss of a zone.

On the hottest node upkeep was due for 125 s and ran for 6. I tried giving it the weight of established queries while those have a backlog, in a throwaway change. Three nodes on a quarter of a core for a minute then refused 1,888 panels, and 1,728 without it.
The backlog there may have been only of fresh queries, so the idea is untested rather than refuted.

## Left alone

- **Panels sharing frames** [lost before](messages.md#fewer-frames), and a balancer spreads a dashboard over the gateways.
- **The work for each request.** Gathering is a sixth of a gateway's CPU, and over half of that is sending frames.
- **Sparing a lone query its round.** At low rates news is about as many frames as reads, but I estimate that at 0.15 cores at full load.
