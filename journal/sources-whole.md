# A source's series on one shard

## The problem

0.3.0's layout divided each source over three shards by a hash of all labels. A pod's 48 counters became three groups of 16, and a metric with two series a pod had no siblings at all,
so [tiles](tiles.md) could not fill. Every metric had 24 or 48 shards, and a query asked ten of 400 nodes. Above 512 nodes bundles were ignored, and it asked 17 to 19.

## Options

`TestBalanceOfLayouts`: 12 million series and a minute of the benchmark's queries, seeds 1 and 2, simulated, with no hints and no widening.
*Held* is the fullest node's series over the mean once moves have settled. *Part* is the p99 of the series that a query selects on its fullest shard.

| layout | frames, 400 nodes | held | frames, 1,000 nodes | held | part |
|---|---|---|---|---|---|
| 0.3.0: 24 shards a metric | 10.1, 9.0 | 1.1 | 18.7, 17.0 | 2.2 | 6,400 |
| 8, scattered | 6.3, 5.7 | 2.7 | 6.3, 5.7 | 6.8 | 18,700 |
| 4, in one bundle | 2.1, 1.9 | 3.4 | 3.2, 2.9 | 8.5 | 36,900 |
| **8, a band to a bundle** | 3.3, 3.0 | 1.8 | 6.3, 5.7 | 4.5 | 18,700 |
| the same on 2,048 shards | 3.0, 2.8 | 1.6 | 3.6, 3.5 | 4.1 | 18,700 |
| **the same on 4,096 shards** (seed 1) | | | 3.3 | 3.6 | 18,700 |
| 16, in four bundles | 6.1, 5.6 | 1.3 | 12.4, 11.2 | 3.2 | 9,600 |

Bundles matter as much as the spread: they halve the frames again. Four shards would send fewer still, but a new metric of two million series would then begin on four nodes' worth of room.

| seed 1: frames; held | 0.3.0, 400 nodes | now | 0.3.0, 1,000 nodes (its bundles halved) | now |
|---|---|---|---|---|
| `bare` | 14.7; 1.1 | 4.6; 1.7 | 23.5; 2.0 | 4.6; 3.3 |
| `huge` | 9.2; 1.1 | 3.0; 2.4 | 14.3; 2.3 | 3.0; 4.9 |
| `onejob` | 12.0; 1.4 | 3.8; 3.1 | 20.1; 3.4 | 4.1; 6.2 |
| `federated` | 10.9; 3.6 | 3.4; 9.8 | 17.7; 9.0 | 3.8; 19.6 |

**Balance is worse in every fleet until large metrics [widen](widening.md).** So is the busiest node's CPU: in `TestReadersCoolTheHottestNodes` readers bring it to under 1.7 times the median on 0.3.0's layout,
and only to 4.1 on this one. That test and two others of the balancer keep 0.3.0's layout, and so their old workload. A new cluster also starts more lopsided: 7 times the mean on 400 nodes before the first moves, where it was 4.

## Taking `pod` into account

| idea | verdict |
|---|---|
| rows by `instance` and `pod` together | Divides kube-state-metrics, but also every cAdvisor. A filter on `instance`, as in two panels of five, would ask every row. |
| columns by `pod` | The same filter asks every column, and two columns divide a huge source only in two. |
| by `pod` for names that begin with `kube_` | A rule for one exporter, and no help for a federating Prometheus. |
| **`pod` stands in for a missing `instance`, and a widened metric divides its huge sources by `pod`** | One function, `placement.Shape`, before and after widening. |

The first three were argued, not built.

## The number of shards

More shards are not free. Three nodes at `--scale 0.02` and 2,000 queries a minute, one run each and all at once, on the code before this change:

| | 24 a metric, 1,024 shards | 8, 1,024 | 8, 2,048 | 8, 4,096 |
|---|---|---|---|---|
| cores | 0.40 | 0.37 | 0.48 | 0.62 |
| resident MB | 1,438 | 1,285 | 1,436 | 1,658 |

A node reviews every shard at every tick, a write touches more logs, and the leader compares whole maps. So the number follows the controller's `--nodes`. A cluster that grows from three nodes
to 1,000 keeps 1,024 shards. I tried keeping half bundles together there. It gave 4.7 frames for 6.3 when founded at that size, but moved 466 replicas of an empty cluster, so it was never committed.

On 1,000 nodes with 4,096 shards, 72 nodes begin with a fourth bundle, and 216 empty replicas move at once. Dealing the last round shard by shard cured that, but made `TestSteadyChurnMovesLittle` copy 7 shards where it
copies none, so it was left out.
