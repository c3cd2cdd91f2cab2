# Room for a billion, and what a node's memory still is

Local figures are from four cores of a loaded 32-core virtual machine. The others are from runs on separate machines of 8 cores, with `--memory 26GiB`.

## The limit

A billion series on 72 nodes stood at 80 to 90% of the limit, while the nodes used 10 of their 26 GiB. Near the limit, series that had fallen silent retired, and then all came back.

Each node held the label pairs of nearly all million pods, which was 1.4 GB, and [the text counted three times](limit-in-bytes.md#floods). Since then a checkpoint is [counted by itself](one-budget.md), so the text needs room only for the next dictionary.

| by arithmetic, for 107 bytes a series and 28 of text | the limit, in millions | 50 million are |
|---|---|---|
| a third, with the text three times | 48 | 104% |
| two fifths, likewise | 58 | 86% |
| **two fifths, with the text twice** | 68 | 73% |

It cost the flood of churn its slack, which went from 94% of `--memory` to 107. So the series now leave room for the checkpoint of their largest shard. That takes nothing from a node whose largest is under a twentieth of its memory.

Pairs that are packed would halve that text, since most of it is hexadecimal. But every reader borrows a pair's bytes as a string, so it was not tried.

## A flood of queries lowered the limit

At the peak on six nodes, with a rollout and a zone lost, one node's limit fell from 127 million to 84 while it counted 76. The limit went by the least uncounted heap of three collections.
But what is allocated during a collection counts as live, and under overload every collection found 2 to 3 GB more. Queries could thus have cost the node new series for good.
The limit now goes by the least of 20 minutes. The ceiling still follows each collection, and makes a sender wait. This was not run again at full size.

## After an outage

With all series late, reviews and recounts took 30% of a node's CPU. Siblings have the same times, so one finding now serves a run of them, and the ledger hears of the run once. The job's position among the labels is remembered for each metric.

| `BenchmarkOutage`, ns a series, alternately | before | after |
|---|---|---|
| the review that finds them silent | 525, 446, 512 | 132, 203, 122 |
| each later one | 329, 259, 314 | 60, 87, 56 |

Its series all have one job and one time, which is the best case for the ledger.

In steady ingest, reviews were still 3 to 7% of a node's CPU. A node of 35 million series now reviews once a minute, and not every 17 s. A silent series therefore leaves the counts up to 45 s later.
Joining huge pages took 4 to 10%. The runtime keeps splitting the stretches that hold garbage, so each is now joined at most every two hours.

| cores of all nodes, ingest alone, one run each | nine nodes, before | six nodes, after |
|---|---|---|
| joining huge pages | 0.45 | 0.30 |
| reviews | 0.36 | no review fell in the profiles |

Both profiles were taken within minutes of the first scrape, when the whole heap is still to be joined. So the saving on joins is not shown to be this change's.

## The collector's slack

On six nodes, each had 9.3 GB live and 13 to 14 GB anonymous. [The room](collector.md) is the root of a collection's cost times the rate of allocation, which were 1.1 s and 330 MB a second. So there are two ways to shrink it that also save CPU.

**The rate.** While history was loaded, over a quarter of the garbage was the series limit's: from 3/4 of the limit on, it decoded each entry with a new series into a new batch. It reuses one now, and cutting an entry no longer lists the samples that stay.
Neither was measured by itself at full size. With the checkpoints that copy in pieces, nine nodes later allocated about a tenth as much in steady ingest, and had 6.1 GB live and 7.4 anonymous each.

**The cost: a wrong guess.** Four fifths of marking was in large objects with pointers, and I took those for the 6.5 million heads of tables. So they went into memory that the collector does not read, and their slabs kept their data alive.

| alternately | before | after |
|---|---|---|
| 3 million strips alone, ns of a collection for each | 28, 22, 23 | 11, 10, 13 |
| the estate at 1%, ns of a collection for each series, seeds 41 to 43 | 32, 31, 34 | 24, 29, 33 |

That is about 0.1 s of the 1.1, and a mistake would free samples that are in use. "head: keep the tables' heads from the garbage collector" has the code, and "head: let the collector read the tables' heads again" removed it.

| not built | why not |
|---|---|
| a lower memory limit, to make the runtime give back the tenth that it keeps | Its goal would come within a third of a room of the next collection, and queries would have to help with marking. |
| retiring series soon after their stale markers | They are 5% of a node. [A target that returns](series-memory.md#rollouts) would make its summaries start over. |
| fuller tables of keys | Under a byte a series. |

## What is left

A node with 35 million series and queries, from a heap profile:

| bytes a series | |
|---|---|
| 63 | the three records, tallies and cohorts, with the list of slots |
| 38 | strips: tracks, rows and their heads |
| 20 | labels |
| 21 | the indexes that queries have built |
| 20 | the two tables of keys, and the metrics' lists of slots |
| 30 | summaries, retired series and the rest |
| 30 | the collector's room and free pages |

No live part was made smaller here. The next cut is a track, which takes 16 bytes beside about 2 of samples, but the vector code depends on its size.
