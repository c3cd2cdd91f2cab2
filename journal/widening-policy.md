# Widening: gateways, the controller and the policy

[The protocol](widening.md) moves a metric safely. This is how gateways follow a move, and who starts one.

## Gateways

A redirect can come at any moment, and gateways keep much by shard or by index in a list of shards: positions in cached results, windows, chains of shared rounds, slices, hints and refs.

| planned | built | why |
|---|---|---|
| The map holds grids encoded, and callers use a `Directory`. | `Grid` and `Directory` moved into package `cluster`, and `Map.ShardsFor` follows grids. | A dozen estimates became right with no change, and nothing is decoded twice. |
| Each list of positions keeps its route's versions, and `gather` reads a leaf again. | One attempt of a query runs under one map, and a redirect ends the attempt. The cache key has a hash of the versions. | Slices, joins, windows and marks needed no change. A redirect costs the whole query once, on each gateway. |
| A write takes the newest directory. | It takes the one from its arrival, and later grids only from its own redirects. | A shard checks its fence before it redirects. A request that went straight to the new shards could pass a deletion on the old ones. |
| | A round merges only requests of one directory. | An entry has one pin for a metric, and two grids can lie on the same shards. |
| A backup pins versions. | It compares generations at its two ends, and reads a moved metric again by name. | Pages stay stateless. A part by layout would read a widened metric once for each old shard. 0.3.0's command cannot know, so its pages are refused after a move. |

Three guards were removed in turn under `engine/moves_test.go`. Without the hash in the cache key, or with `gather` rerouting by itself, answers were wrong in the first seconds.
Without the hash in a shared round's key none was, probably because the cache key has already dropped the query's mark.

**The pause is not what a write waits.** Shards were frozen for 44 ms, and the slowest write took 1.19 s, beside 0.25 s at other times. A write that meets a switch needs up to four more rounds:
*moving*, an unknown ref, *moved*, and the define. Each waited for a tick of 250 ms. A redirected request now leaves within 25 ms, and the slowest write of three runs took 0.58, 0.69 and 0.77 s.
Those were 24 nodes on four cores, with 300,000 series defined again, beside other work.

## The policy

A *part* is one metric on one shard. Nodes report their largest and hottest parts in heartbeats. Sources are counted only when a metric is about to move, since that reads the labels of all its series.
The policy then fills candidate shapes with the real hashes, and takes the cheapest to read that leaves no large cell.

The first `Split` divided a source by `pod`. An application with a runaway label has one pod, so a split can now go by all labels.

### How large a cell is

`TestWideningTheBenchmark` runs the policy and the balancer over the benchmark's 12 million series, with the CPU of five times its queries. It is a simulation: moves take no time, CPU follows
the series that are selected, a frame costs nothing, and there are no hints. *Held* is the fullest node over the mean, and *CPU* the busiest over the median. Seed 1, 400 nodes, was used for tuning:

| a cell's share of a node; heat from so many medians | held | CPU | frames a query |
|---|---|---|---|
| no widening | 1.79 | 3.35 | 3.3 |
| 25%; 3 (bc0f91a6) | 1.08 | 1.83 | 7.3 |
| **40%; 3** | 1.08 | 1.93 | 6.1 |
| 50%; 3 | 1.16 | 2.15 | 5.7 |
| 50%; 2 | 1.09 | 1.88 | 6.4 |
| 60%; 3 | 1.30 | 1.81 | 6.4 |

Balance is bought with frames. At 25%, selectors of widened metrics that fix neither `job` nor `instance` asked 5.1 shards a query. Those that name pods were 2.1 of them, and hints should save most of those.
Beyond 50%, heat widens what size has not.

Three things went wrong on the way.

- **The balancer undid a good placement.** It counts an empty shard as 1,000 series. On 24 nodes it moved large cells onto nodes that had few empty shards, and left 1.66 times the median. It now moves the empty ones.
- **40% is too coarse for a metric that is nearly everything.** Real processes ended at 1.92, with ten cells on eight teams. The model had happened to end elsewhere. So parts on a node that stays heavy get cells of 20%.
  On 400 real nodes that took a metric from 35 shards to 70 for one node's sake, and a panel then took 8.0 frames. It now applies only where such parts are most of the series.
- **Heat ran away on 1,000 nodes,** where the median is nearly idle: 300 shards, and 15.3 frames. Now size comes first, and heat gets at most 128 shards. That alone gave 8.7 there, and 4.6 for 5.5 on 400 nodes.

The final policy, on seed 2. The last of those three changes was made after a first run on this seed.

| held; CPU; frames | before | after | made with 3 nodes, after | 1,000 nodes, before | after |
|---|---|---|---|---|---|
| usual fleet | 1.7; 3.9; 3.1 | 1.1; 2.1; 4.6 | 1.1; 1.8; 4.9 | 3.5; 17; 3.3 | 1.1; 2.4; 8.7 |
| `huge` | 2.5; 3.8; 3.3 | 1.1; 1.7; 5.6 | 1.1; 1.6; 5.8 | 4.9; 15; 3.3 | 1.1; 1.9; 11.1 |
| `onejob` | 3.1; 7.6; 3.9 | 1.1; 1.7; 8.7 | 1.2; 1.7; 9.3 | 6.2; 67; 4.2 | 1.1; 1.9; 19.4 |
| `federated` | 9.7; 23; 3.1 | 1.1; 1.7; 5.2 | 1.1; 1.7; 5.4 | 20; 109; 3.5 | 1.1; 2.2; 10.3 |
| `federated` on 0.3.0's layout | 3.6; 6.0; 9.5 | 1.1; 1.7; 11.4 | | | |

`bare` was run only before that change: 1.1; 1.8; 11.0. The 1,000 nodes have the same 12 million series, so their cells are smaller than at 30 million.
The grown cluster has all its series from the start, and widens at the end. The policy's own test grows nodes and series together in eight steps, and also ends within a fifth.

The balancer ranks a node lower for each shard of the same grid that it has. As 3 nodes grew to 48, 12 pairs of copies met on a node, and 27 without that.

### One source of 600,000 series

24 real nodes, 30,000 other series, and 50,000 more of the source every 10 s. After each step a query counted all samples, and was always right. No write failed.

| | the fullest node over the median | moves |
|---|---|---|
| no widening | 131 | |
| one pod, two runs | 1.29, 1.30 | to 11 and then 26 shards |
| 1,000 pods | 1.04 | the same |

It was up to 24 in the half minute before the first move.

## Left open

- No real cluster above 24 nodes has widened a metric, and none has for heat. Whether the further frames cost more than the balance gains needs a full-size run.
- One move at a time keeps switches a second apart. With weeks of history, a cluster that has just grown will take hours for its dozen metrics.
- A selector by `namespace` alone asks all of a grid. Hints from namespace to shards would win back about two frames of each query's seven.
- A small job asks as many rows as the largest needs. Rows by job were argued, not built: a filter on `instance` would then ask each large job.
- A huge pod with no `instance` cannot be divided. Nothing narrows a grid, or forgets one.
