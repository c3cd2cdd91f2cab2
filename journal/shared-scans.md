# Scans that meet

## The problem

On 400 nodes, first loads of fleet-wide dashboards waited 440 ms for a core to do 86 ms of work. The three slowest panels of one run took 2.8 s each. All were `rate` of one histogram's 2.4 million buckets,
by other groups or for another quantile. [A single scan](side-by-side.md) could not be made much quicker, so the work had to be done fewer times.

I counted the series that each first load reads, from 40 minutes of the schedule at full load, and charged a repeated series 15%.

| millions at the p99 of first loads | seed 29 | 97 | 1 | 2 |
|---|---|---|---|---|
| each panel alone | 12.7 | 6.3 | 11.5 | 3.4 |
| equal leaves once | 12.6 | 4.7 | 9.3 | 3.3 |
| equal selectors and expressions once | 9.4 | 4.8 | 6.5 | 3.1 |
| each series and expression once | 7.2 | 3.4 | 5.1 | 3.1 |

## Options

A dashboard's panels reach different gateways, so only a node sees them together.

| option | verdict |
|---|---|
| One scan of a leaf that covers them all, which each then folds | The cover of `by (le, route)` and `by (le, job)` has 14,000 groups on a shard. A read that comes a moment later needs a restart, and `topk` and `quantile` have no cover |
| One scan fills the others' tables | Its selection is older than theirs, so they could miss an acknowledged sample. Cancelling and memory limits would cross queries |
| Keep each series' steps for a while | 100 MB for one hot shard |
| **Each scan runs as before, and takes the steps that another has just computed** | Kept. It is right by one rule: the evaluation began after the taker joined, on an equal handle |

Scans give their series in one order, so a few batches are enough if they stay together. But the scheduler runs equal jobs one after another. Waiting for the last scan could deadlock
across shards, so none waits: one that is far ahead only queues behind the last. A series that another is evaluating is put off, so on two cores the scans leapfrog.

## What went wrong

- A late scan pinned batches that were too old for it to use, and nothing more was shared. A test's count of shared series caught it.
- A scan that had put series off counted as the last, and ran on alone. Real processes shared half of what they could, and a trace showed why. Unit tests had no scheduler.
- Series with no `job` or `instance` all had one place in the order, and took 2.4 evaluations for three panels. They now take 1.03.

## The result

Three nodes on one machine, with a twentieth of full load's series and `exact=true`. Each cell is two runs' median wait for the slowest panel, in ms, with panels sent 3 ms apart. The builds also differ by other changes of that quarter hour.

| | one core a node: before | after | two cores: before | after |
|---|---|---|---|---|
| one panel | 151, 165 | 165, 170 | 85, 82 | 91, 96 |
| three that differ in grouping or quantile | 467, 456 | 362, 383 | 284, 258 | 193, 187 |
| three with other filters, and an `irate` | 494, 520 | 441, 528 | 273, 266 | 263, 275 |

So it gains 1.2 to 1.5 times where panels have one selector, and nothing that I could measure on the mix with filters. The lone panel was slower in these runs. A scan by itself was not, and I have no explanation.
It has not been measured by itself on a large cluster.

I had charged a taker 15%. It pays about 37%, since it still selects its series and adds them to its groups. A rate of a metric that is not named like a counter raises a note at each step, and is not shared.

## Removed

Shared scans went when reads began to take [16 series at once](lanes.md). 5c8852dd is the last commit that has both. There, three equal scans of 49,000 buckets that took turns on one core needed 106, 104, 141, 152 and 152 ms
with sharing, and 178, 159, 155, 217 and 209 without. So its best case still gained 1.1 to 1.7 times. But it hands over series by series, by handle. A scan that shares cannot add 16 at once, or select without handles,
and those gain for every read.

## Again, by whole results

A panel of three quantiles sends three queries with one leaf. They need no series handed over: the later ones can wait for the first one's result. We had ruled that out above, since its selection is older.
But a shard can tell whether any write since a position reaches a step, as it does for the result cache. A range ends at a past step, so mostly none does. A `sum` by more labels serves one by fewer too.

Three nodes and three gateways on four busy cores, 240,000 buckets, 20 minutes, `exact=true`, with panels 2 ms apart. The median wait for the slowest panel in ms, in three alternating runs:

| | before | after |
|---|---|---|
| one panel | 45, 44, 48 | 39, 44, 44 |
| three quantiles | 114, 136, 124 | 48, 67, 84 |
| by route, in all, and by job | 162, 191, 169 | 127, 128, 165 |
| three that share nothing | 124, 169, 148 | 149, 118, 121 |

Three quantiles should cost as much as one, and did in one run of three. The likely cause is that gateways choose replicas by the CPU that each last reported, and so can differ.

**This does not bring full load's first loads from 680 to 350 ms.** Its dashboards draw their groupings at random, and by the first table equal leaves are at most a quarter of their work. Even each series once would leave over half.
Full load has not been run with this change.
