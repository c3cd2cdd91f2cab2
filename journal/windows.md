# A refresh that is numbers only

This replaces the guess of [patches](patches.md). All figures are single runs.

## The problem

On 400 nodes the slowest hundredth of panels were mostly refreshes from summaries. They needed three new steps, but moved 1.5 to 5 MB, and the gateway
spent 30 to 55 ms merging and 25 to 60 evaluating.

The benchmark has too few such panels to study on one machine. So I made a throwaway copy of it with only the fleet-wide dashboards: 24,000 pods and 1.26 million series, 500 queries a minute,
on six nodes and four gateways that share eight cores. It logged each query's `Server-Timing`. The causes were these:

| cause | cure |
|---|---|
| Every shard sent every group's labels again, and the gateway parsed and hashed them. | Known groups go by hash. |
| The gateway guessed the first changed step and the late groups, for all shards at once. | Each node decides for its own shards. |
| The whole window was rebuilt and copied. | Steps are immutable, and shared with the window before. |
| An entry whose windows were too large for the cache was dropped whole, so each refresh was a first load of 15 MB. | Windows are trimmed, and dropped apart from their result. |
| Each gateway kept its own windows, and saw a share of the refreshes. | [One gateway evaluates](one-cache.md#wide-refreshes-go-home). |
| Matching a series took four dependent cache misses. | See below. |
| A distinct count made its sketch of 24,000 hashes again for each step, in 167 ms. | All steps at once, in 12 ms. |

## Options

| design | verdict |
|---|---|
| A numbering of groups that a node and a gateway both remember | The fewest bytes, but state on the node for each gateway and query, which every failover, restart and eviction must invalidate. Not built. |
| Keep the merged leaf, and guess better | One late series still costs its group's early steps from every shard, and a wrong guess a second round. |
| **Keep each bundle's part apart** (4a6ebaa) | Chosen. I had rejected keeping each shard's reply because it "holds a copy for each shard, and loses them when another replica answers". But the wide leaves group by pod or instance, which lie in one bundle, so the copies hardly overlap. And a piece is named by its shards, not by who sent it. |

A node needs no memory to know which labels the gateway has. **If a group has a value at the step before the first changed one, the gateway has it**, because that step has not changed since it was sent.
Such a group goes as 8 bytes of hash. Every group comes by name before it comes by hash, and that is where two with one hash are found out (fde3bb9). There is no guess, so there is no second round.

Rows only accumulate, so a window's directory is given up once it has grown by half, and the next read is whole. No window is kept where most groups have late series.

## Above the leaves

I expected the arithmetic on 22 steps to be the cost, and meant to evaluate only changed steps. The profile said that matching was: about 600 ns a series, nearly all of it waiting for labels,
a map's bucket and the other side's column, each behind the last. Hashing all series in one loop, looking them up in another, and touching columns a few at a time lets those misses overlap (7c76686).
`BenchmarkAboveWindows` on one core went from 33 to 21 ms for a division of all pods' series, and from 31 to 18 for a join.

**That commit matched on 64 bits alone, which was a bug.** Prometheus compares the labels of a join's sides. The independent check found it, and it was on main until 744cc60, which takes 128 bits with random seeds.

## Results

`BenchmarkLateRefresh`, kB for a refresh: `topk` over all instances 2,785 → 279, and the division 5,674 → 885.

The throwaway benchmark at seed 97, before and at 4720574. The second build also has other changes of the same hours, so not all of the gain is from these.

| | before | after |
|---|---|---|
| panel p50, p90, p99, ms | 26, 185, 611 | 22, 98, 189 |
| whole dashboard p99, ms | 832 | 311 |
| gateways' cores, and MB | 0.44, 2,271 | 0.28, 1,474 |
| the division's refresh: median ms, and kB | 258, 5,504 | 71, 863 |
| of that, merging and evaluating, ms | 69, 81 | 3, 22 |
| `topk` of a sum: median ms, and kB | 61, 1,075 | 37, 320 |
| a distinct count, ms | 228 | 35 |
| the division as an instant, ms | 340 | 188 |
| a join on the shards, ms | 135 | 105 |

That was the best run at that seed. The later build 18de998 gave these, and I did not find out whether seed 97 is noise or a loss. Its nodes' work for each read was higher too.

| ms | panel p50, p90, p99 | whole dashboard p99 | the division's refresh |
|---|---|---|---|
| seed 97 | 29, 129, 242 | 317 | 113 |
| seed 97, while the benchmark also checked 94 answers, of which none differed | 32, 175, 333 | 415 | 86 |
| seed 29, before | 21, 113, 449 | 605 | 341 |
| seed 29 | 22, 75, 147 | 175 | |

On a cluster of 100 nodes, with everything else that changed in those hours, the nodes' bytes for a panel fell from 21.5 to 14.3 kB, and panel p99 from 84 to 50 ms.
**At ten times the queries its gateways' memory, less files, rose from 5.9 to 8.9 GB.** Windows were 1.05 GB of the live heap, and entries as much.

## Not built

- Remembering the matching and the output labels from one refresh to the next. Evaluating still takes 22 ms.
- Leaving out of a leaf the labels that nothing above it reads. That would help first loads, which moved as much as before.
- Windows for joins on the shards, distinct counts and native histograms.
