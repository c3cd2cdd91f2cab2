# Which nodes hold a shard

A series' shard is fixed by its labels. This entry is about the step after that, `cluster/assign`: shards to nodes.

## The problem

Messages are the scarce resource, and a node sends one frame per peer per tick, so a node's shards should share a few
peers. The same map has to stay balanced under skewed load, respect zones, and get from 3 nodes to hundreds and back one
replica at a time, without moving anything when nothing has changed.

## Options

Two were rejected on paper and never built.

- **A circle with replicas a third of a turn apart**, nodes sorted by zone. Perfect balance, at most four peers, zones by
  construction. But one more node shifts every arc, so a large share of all data moves for each node added.
- **A hash ring of teams of neighbours.** A new node disturbs only its neighbours. But with three zones, a run of nodes from
  one zone all share the same next two nodes from the others, and those cannot be balanced.

What is built is greedy. A *team* is any replica set that some shard already has, so there is no state beyond the map. A shard
goes to the lightest of the existing teams, or to a new team of the lightest nodes, which pays 4% of a node's mean load for
each pair of nodes that become peers. A move must lower the sum of squared loads by a margin, so balancing ends.

I compared it with the plain greedy rule, "the lightest node that the zones allow", by switching off the existing teams and
the penalty in a working copy. That variant was not committed. The figures are from the seeded simulation in `assign`'s tests:
1,024 shards, spread 32, 12 million series in 3,000 Zipf-sized metrics, the largest about a fifth. Load is relative to the mean.

| step | teams: load | peers, mean and most | copies | plain: load | peers | copies |
|---|---|---|---|---|---|---|
| 3 nodes to 4 | 0.90-1.03 | 3, 3 | 510 | 0.90-1.04 | 3, 3 | 452 |
| to 30 | 0.92-1.08 | 3.0, 7 | 2,056 | 0.98-1.08 | 28.1, 29 | 2,012 |
| to 300 | 0.95-1.08 | 2.1, 6 | 2,307 | 0.97-1.08 | 17.9, 36 | 2,324 |
| back to 3 | 1.00 | 2, 2 | 2,943 | 1.00 | 2, 2 | 2,948 |
| 400 nodes, once loads are known | 0.93-1.15 | 2.0, 3 | 561 | 0.94-1.15 | 8.1, 23 | 584 |
| loads drift by 2% | 0.94-1.15 | 2.0, 3 | 3 | 0.93-1.14 | 8.1, 23 | 5 |
| a machine of 4 nodes lost | 0.93-1.14 | 2.2, 6 | 70 | 0.94-1.13 | 8.5, 23 | 48 |
| a machine added | 0.91-1.15 | 2.2, 7 | 69 | 0.91-1.14 | 8.6, 24 | 50 |

Teams give a quarter to a ninth of the peers at the same peak load, for up to half as many copies again after a small change.
Their cost is that a crashed node's work falls on two peers. Peers also creep up: after 40 random losses, additions and
departures on about 20 nodes, the mean was 5 to 9. Nothing merges teams again, because that would be churn in a balanced cluster.

A round with nothing to do takes 2.6 ms at 400 nodes and 7.3 ms at 1,000 (shared machine), and runs once a second.

## The largest shard is the limit

I expected the design's 1.02 at 400 nodes, and got 1.15 to 1.36. The assignment is not at fault: where I checked, the heaviest
node holds one shard and nothing else. The largest metric puts 0.9 of a node's share on each of its 32 shards, and other large
metrics land on some of the same ones. Leadership is three times as lumpy, since a node leads a third of what it holds.
Three seeds each, heaviest node over the mean:

| shards, spread | 400 nodes: held | kept warm | led | 1,000 nodes: held | kept warm | led |
|---|---|---|---|---|---|---|
| 1,024, 32 | 1.15-1.36 | 1.7-2.0 | 3.4-4.1 | 2.9-3.4 | 4.3-5.1 | 8.6-10.2 |
| 1,024, 64 | 1.08-1.10 | 1.4-1.5 | 2.1-2.7 | 1.8-2.3 | 2.7-3.4 | 5.3-6.8 |
| 1,024, 128 | 1.04-1.08 | 1.3 | 1.3-1.6 | 1.2 | 1.8-1.9 | 3.3-3.7 |
| 4,096, 128 | 1.08 | 1.1-1.2 | 1.2-1.4 | 1.08 | 1.3-1.4 | 2.1-2.3 |

Spread 32 is tolerable at 400 nodes and not at 1,000. A wider spread costs every query more messages, so this is the case for
a spread that follows a metric's size.

## Moves

A move records its whole target in the map and changes one replica at a time: add, wait until it is in sync and warm, remove
the source. A new leader needs nothing else to carry on. A node takes part in at most an eighth of its shards' moves at once,
between 2 and 64. A fixed count would crawl at 3 nodes, where a shard is a thousandth of a node, or swamp one of 400, where it is
an eighth. `Copies` rises only after every shard has the new replica in sync, or writes would wait for a copy.

One mistake. The next step of a move first waited for the replaced member to leave the view. The nodes keep an unwanted
member while the shard is short without it, so losing another replica between two steps stalled the rebuild for good. My
simulated nodes were too obliging to show it; I found it by reading the real protocol. They now keep that rule, and
`TestMoveGoesOnWhenAReplicaIsLostBetweenSteps` failed before the fix.

With real processes on a shared machine, under 9,000 samples a second and 1,500 queries a minute: 3 nodes grew to 12 in about
40 s, with the leading controller killed on the way. A killed node was rebuilt 18 s later, at `--rebuild-after 10s`. Eight more
were decommissioned one by one. None of 6,104 reads and 1,267 writes failed, and 0 of 284 checked answers differed.

## The retention floor

The floor follows the lower median of the machines' clocks. Processes that share a host share one vote, or four nodes on one
wrong machine would outvote three right ones. It also never moves faster than the leader's monotonic clock, or twice that when
two or more machines agree, which lets it make up for a shutdown.

A cluster on one machine cannot tell a jump from time spent switched off, so it never makes up for that time, and keeps that much
more data from then on. I preferred that to any rule by which one clock could delete data. The first floor of a new cluster is
taken on trust: there is nothing to delete yet, but a cluster founded with most clocks far ahead refuses present-day samples.
