# A node's footprint

At a tenth of full load the cluster took 10 GB, 2.5 bytes of disk a sample and copy, and 1.2 to 1.7 cores. We aimed for 7.5 GB, 2.0
bytes and 1.6 cores. Disk nearly got there and memory did not. Small benchmarks ran on four cores of a machine with a load average of
100 and more, where repeats differ by half. Sizes are exact.

## The result

`tidemark-bench compare --scale 0.1 --warmup 80s --duration 50s`, with the cluster on 16 cores of an otherwise idle 32-core AMD EPYC.
The builds ran alternately. Each cell gives seeds 4, 5 and 6. 0cd65c3 has other changes too, such as gzip for small replies. No checked
answer differed (35 in the new build).

| | 2ab3778 | 0cd65c3 |
|---|---|---|
| disk bytes a sample and copy | 2.49, 2.46, 2.40 | 2.09, 2.09, 2.00 |
| of which segments, GB | 6.9, 6.8, 6.4 | 5.7, 5.7, 5.3 |
| and logs, GB | 1.6, 1.5, 1.7 | 1.4, 1.4, 1.4 |
| peak resident in the timed part, GB | 11.7, 9.3, 10.1 | 10.4, 8.6, 9.2 |
| anonymous near its end, GB | 6.5, 4.4, 5.3 | 5.7, 4.1, 5.0 |
| peak anonymous, with the bulk load, GB | 8.7, 8.8, 8.8 | 8.5, 8.8, 9.1 |
| cores | 1.56, 1.09, 1.27 | 1.38, 1.14, 1.38 |
| panel p99, ms | 43, 14, 20 | 47, 14, 29 |
| instant panel p99, ms | 51, 22, 14 | 58, 16, 14 |
| alert p99, ms | 25, 17, 25 | 15, 17, 18 |

In the last run of the new build the machine's cores waited 16 s for their host, against under 2 s in the others. Even so, these runs
show no gain in cores or in panels' waits.

## Disk

Bytes a sample in a file of the benchmark's series, by the samples that each has in it:

| | 65 | 150 | 600 |
|---|---|---|---|
| shared timelines (1580d01) | 2.31 | 1.77 | 1.58 |
| and shorter headers (05c6c3c) | 2.23 | 1.73 | 1.55 |

A day had taken 1.88. Times were about 0.4 and are now 0.1. A shard has only a few of a source's metrics, so sharing is mostly among
the series of one metric: a histogram's buckets pay 0.01, and constants 0.2. Of the 1.55, floats with 52 bits of noise are 0.7 and all
other values 0.6. We guessed that a line for each group would suit counters, but the arithmetic gave a sixth of a bit, so it was not built.

A timeline has no checksum of its own. Those of a record and of each block cover it too. Loading was 67% of a scan of an hour's buckets
before and 65% after. The times themselves were too noisy to compare.

**The log would have ruined full load.** A checkpoint costs about 50 bytes and an encoding of the labels for each series. With the
log fixed at 512 MiB, 12 million series would have had one every six samples. The limit is now 320 bytes a live series (cca3e38), and most
samples in the log take two bytes less (f16deac). A limit of 240 would have reached 2.0 after an hour. We left it, since the log
does not grow with history, and more checkpoints cost CPU and leave larger files.

**Not done: fewer repacks.** Checkpoints and compaction were 38% of a small node's CPU in one profile. Copying blocks of 128 samples
instead of 192 would spare about a third of the packing, for an estimated 2% of disk for good. We made packing about a tenth quicker instead.

## Instants

The design's open window was meant to hold a running state, and held only the members. A group's state cannot answer `rate` at an arbitrary
millisecond: each member's newest sample may have come since, and writes do no work for summaries. So a read must visit each member,
and what can go is the decoding of its window. `BenchmarkWide` has 48,000 series, checkpoints and cold caches, and reads every 20 s.

| ns a series | before | raw outlooks (d2cb8e6) | packed (a5b45bb) | a scan, in the last run | upkeep for each read, packed |
|---|---|---|---|---|---|
| selector | 188 | 104 | 101 | 431 | 37 |
| `rate` over 1 m | 463 | 616 | 556 | 753 | 35 |
| `rate` over 5 m | 1,770 | 488 | 777 | 1,824 | 658 |
| `increase` over 1 h | 4,602 | 590 | 1,033 | 4,585 | 1,222 |
| bytes a series, with outlooks | 100 | 556 | 246 | | |

The machine was about a quarter slower in the packed run. Raw outlooks were built for every new summary of instants, on both warm replicas.
In a cluster they took 80 MB of a node's 790 and ate all else that had been saved. So they are packed, and built after the first read.

This moves work out of the read more than it saves it. A rule that runs once a minute costs more CPU than before, by these figures. A
one-minute window and the first read gain nothing, and the cluster's instant p99 did not move.

Two wrong answers reached main, each for under half an hour. Members had lost their labels, but a summary with no aggregation also serves
`topk` (ca7151a). And a window over a subquery, added at the same time, was answered from the raw samples' stats (6fb43a2).

## Memory

| change | effect |
|---|---|
| a member holds its series' key and ref, and no labels | 88 to 56 bytes, nothing to mark, and retired series' labels are freed. A summary of instants went from 100 to 63 bytes a series |
| a part that nobody reads broadly packs its newest pane | not measured alone |
| a checkpoint's state is read back from the manifest | about 25 bytes a series, by the size of the manifests |

Of the 8.6 to 10.4 GB, 4.0 to 4.4 are pages of files, which the kernel can take back. A fault maps its neighbours, so three quarters
of all file bytes count. Reading with `pread` would hide them and free nothing. In a node's heap at scale 0.05, with raw outlooks, labels
were 145 MB, series 127, packed panes 97, open panes 90, members 88, samples 58 and index columns 28.

- Packing a busy part's newest pane after every step would save half of the open panes. We estimated a fifth more upkeep, and did not build it.
- Upkeep was 17% of a node's CPU before and 19% after, outlooks included. It has no hot spot: a third is loading samples, a quarter
  is looking for members that have news, and a sixth is adding to panes.
- The peak of a bulk load is the gateway's. It held 0.8 GB of requests and entries, and as much again of garbage. Its limit on writes in
  progress bounds that, and we left it.

## Does the default budget hold full load?

We could not show it. With all 2,000 dashboards on a hundredth of the series (`--scale 0.01 --queries 40000 --seed 5`, three minutes, one
run each), about 5,700 summaries had 2.76 million members over both warm copies.

| | 2ab3778 | 6912ed1 |
|---|---|---|
| summaries' memory, GB | 2.65 | 2.24 |
| their upkeep, cores | 0.33 | 0.26 |
| cluster, cores | 1.89 | 1.64 |

The waits do not compare, since our own tests shared the cores of the second. A hundred times 2.24 GB is 224 GB, and 400 nodes of 1 to 2 GB
have a budget of 80 to 160. That overstates it: at this scale the same 30 services have all the dashboards, and groups have few series.
From the other side, twenty times the 1.0 GB of scale 0.05 is 20 GB, but with a tenth of the dashboards. Only a run can settle it.

## Weeks of churn

`BenchmarkWeeksOfChurn` gives one shard 1,200 live series, a quarter of them replaced each hour, a sample every 30 s, and a sweep and a
checkpoint every five minutes. It keeps 15 days.

| day | heap, MB | files | their MB | series of a metric in 15 days | selecting all, ms | selecting one pod, ms |
|---|---|---|---|---|---|---|
| 6 | 4.1 | 9 | 12 | 22,176 | 92 | 0.3 |
| 12 | 4.2 | 15 | 24 | 43,776 | 50 | 0.5 |
| 15 | 4.2 | 21 | 30 | 54,576 | 54 | 0.6 |
| 18 | 4.7 | 18 | 31 | 54,576 | 87 | 0.7 |
| 24 | 4.7 | 17 | 30 | 54,576 | 57 | 0.7 |

Everything is level from day 18, and selecting is linear. The last hour took 0.2 to 0.3 ms on every day. We counted mappings only once,
in the first ten days: 20, with the deleted files that awaited a collection. Summaries were not part of this run.

## Lending

In a full budget a small, useful shape waited until the large summaries that it beat were ten minutes old. Evicting those sooner is what
the minimum life is there to prevent. The planner fills 80% of the nodes' budgets and they evict at 83%, so it now lends 1/32 of its
share to such shapes (914f56b). This is tested on the planner's model only.
