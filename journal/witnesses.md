# A read in one round trip, and what the slowest panels wait for

## The problem

On nine machines a typical panel of [the estate](where-the-time-goes.md) took 20 ms, where the floor is about 5. The slowest hundredth were not of any shape or path: refreshes from summaries were 71% of all panels, and about as large a share of the slow ones.
Those of 40 to 200 ms spent a mean of 12 before the gateway's handler, 24 in the network, and 22 in what the nodes called work.

**That work was a round trip.** A summary's read took a mean of 2.9 ms on its node, and its profile showed 0.3. Clusters of under 12 nodes have no [news](confirming.md), so each node asked a peer before it answered.
A second leaf on other shards then asked another peer, after the first. The timing counted those waits as work. It now has the stage `confirm`.

## Options

| option | verdict |
|---|---|
| news in every cluster | Not built. Writes of new series would wait for a second commit, and a read for the next round, up to 3 ms away |
| rounds that ask every node for its epochs | Not built. At 700 queries a second a gateway would send more frames for them than for reads |
| wait for other queries' frames to reach the peers | Not built. It sends nothing, but adds about 2 ms (estimate) |
| **the gateway asks the peers beside the read** | Chosen. It had lost to the news at 400 nodes, where frames matter most. It needs nothing of the write path, and the simulation already checked its rule: a replica that lacks a write finds no quorum in its epoch |

A node's answer is a hash of all its shards' epochs, and rides on any reply. So a slow witness is often made up for by another query's frame to the third replica.

One case nearly got away. A member can be replaced within an epoch while its former process runs on. Peers would give that process no grant, but their epochs agree with its. So witnesses must also agree on which processes the nodes are.

## What it gains

Six nodes and a gateway on four cores, behind a proxy that adds 1 ms each way between members, with a load average of 55 to 90. `--workload estate --scale 0.005 --queries 18000 --seed 9034`, 30 s timed.
The builds differ by one line, and took turns. No checked answer differed.

| | peers confirm | witnesses |
|---|---|---|
| panel p50, ms | 20.8, 14.9, 15.1 | 8.9, 9.2, 11.3 |
| panel p99 | 58, 31, 41 | 25, 28, 39 |
| rule p50 | 12.0, 9.2, 9.5 | 5.5, 5.6, 6.2 |
| rule p99 | 32, 20, 24 | 13, 13, 18 |
| nodes' cores | 0.75, 0.65, 0.67 | 0.46, 0.49, 0.56 |
| the gateway's | 0.37, 0.33, 0.35 | 0.33, 0.36, 0.41 |

An earlier race, whose builds also had other changes, gave a panel p99 of 76, 34 and 47 against 46, 46 and 71. So the medians are firm, and the panels' p99 is not.

On nine machines, with other machines, another seed and all of that day's changes, a panel's p50 went from 20 to 11.7 ms and a summary's read on its node from 2.9 to 0.34. Of 670,000 reads, two were read again.

`chaos` with ten faults of nodes kept every promise. It missed the p99 target of `restart-node`, with 477 ms, while syncs of the log took up to 0.4 s on the crowded machine. In a later pair of runs that fault had
118 and 104 ms with peers, and 54 and 102 with witnesses. The miss was not traced further.

## What is left of the tail

That run's panel p99 was 72 to 90 ms, against a target of 40.

| the slowest hundredth, mean ms | |
|---|---|
| between the client and the gateway's handler | 33 |
| between the gateway and its nodes | 42 |
| work on a node | 7 |
| waiting for a node's cores; for witnesses | 0.5; 1.8 |

- The first two rise together, and the slow panels' last nodes were spread much as all panels' were. So asking another copy sooner would cure few of them.
- In one second's trace of a gateway, a goroutine waited 1.2 ms for a core at p99, and 5 at most.
- Of two senders with the same load, the one that lost 24% of its cores to other guests had twice as many slow panels as the one that lost 3%.
- On the machines of a later run, a bare TCP echo took 10 to 40 ms at p99. A panel makes two such trips.

So most of it seems to be the machines. Of Tidemark's own, the fleet's wide instants were 0.2% of panels and took 45 ms at the median. They now use both warm replicas, which has not been timed.

## A rollout at the peak

Six nodes served 10,000 queries a second on 3.3 cores each. A rollout, beside a backlog of a third of the senders, took them to 6, and 3% of queries got 503. The scheduler's counters said that rules had become seven times dearer.

**They had not.** A summary's read still took 0.26 ms of CPU. A turn is measured by the clock, so a read that had waited 1 ms for a lock queued for its next shard. It then held that turn while it waited for
its metric's feed, whose holder was taking in the new series, or waiting for the shard's lock. A mean of 15 reads on a node were waiting for a feed, and the node had eight turns to give. A read now lends its core while it waits there. That has a test, and has not run at this size.
Half the slice `pods` at 500 queries a second, with a rollout, showed no such queue and no gain: a rule's p99 was 33 and 60 ms without the loan, and 279 and 42 with it. The slow panels of the worst run waited on the gateway.
The profile is of the first minute. Late samples may have made reads dearer afterwards, which we did not look at.

Two causes remain. Waits still count as work, in a read's remembered cost and in the pressure. And the first read of a backup applies its deferred entries, while the other reads of that shard wait.
