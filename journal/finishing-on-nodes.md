# Finishing on a node what lies whole on it

## The problem

A first load of `topk(10, sum by (instance) …)` moved every instance's hour to keep a few. A `quantile by (pod)` moved every value, since its groups are too small for [bands](quantiles.md).
Yet [placement](series-placement.md) puts a target's series of one metric in one bundle of shards, so one node nearly always has the whole group.

Only nearly: two targets can have one `pod` label, placement changes over time, and a bundle's shards can be read from two nodes.

## Options

| design | verdict |
|---|---|
| Prove from the placement that groups are whole | It holds only when the grouping has every label that placement hashes, which dashboards' groupings do not. |
| Thresholds for `topk` | Works for any grouping, but needs values that are not negative, and up to three rounds. Not built. |
| **Hope, and check** (65ae91b) | Chosen. A node prunes as if its groups were whole, and adds a hash and a span of steps for each group, about 11 bytes. If two nodes had a group at one step, the read is repeated in full. |

The check makes the answer independent of placement. Two groups with one hash can only cause a needless repeat. A wrong hope costs the read twice, so the gateway remembers it for five minutes.
At first it also remembered a failure that came from a split bundle, as in a failover, which says nothing about the grouping (18de998).

A pruned reply is still an ordinary partial table, so the gateway's evaluator did not change. For `histogram_quantile` a node keeps the buckets around the quantile, and the last.

## Results

An exact hour over 576,000 series, on three nodes that share eight cores with the gateway. Single runs. A `sum` of the same series takes 0.35 s.

| | before | after |
|---|---|---|
| `topk` of a sum by instance | 0.46 s, 158 MB | 0.28 s, 0.75 MB |
| `quantile by (pod)`, 24,000 groups, the first time and the second | 11.8 and 3.6 s, 1,100 MB | 3.6 s both times, 76 MB |

The quantile's second run is no faster, since on one machine the work only moves from the gateway to the nodes. I did not time either over a network, and have no figure from before for `histogram_quantile` by pod.

## What it does not reach

- `quantile by (node)`: 3,000 groups that each span all bundles. It still moves 0.8 to 1.0 GB, in 12 to 14 s the first time and 3.4 s later.
- `histogram_quantile` by job (28 MB), and a division of all pods' series (55 MB), whose two sides are different metrics in different bundles.
