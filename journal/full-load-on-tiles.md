# Full load on tiles

[Another entry](figures-0.2.0-to-0.4.0.md#full-load-on-one-machine) has the alternating comparison of 808ca636 with 0.3.0. These are single runs of `tidemark-bench run --scale 1 --history 15m --warmup 150s --duration 90s`,
on a 32-core machine, with a CPU profile taken during the timed part. The parts were built at the same time, so what each gains alone is in its own entry, from smaller benchmarks.

| commit | seed | the machine | panel p99, ms | first load | ad hoc | cores: nodes + gateway | peak GB |
|---|---|---|---|---|---|---|---|
| a1bd70ac | 4108 | load 87, no priority | 1,144 | 2,487 | 1,355 | 8.6 + 2.1 | 65 |
| 4ba4b3ec | 4108 | other work at lower priority | 50 | 379 | 101 | 8.2 + 1.9 | 55 |
| 762bfb3c | 5207, not used before | idle after the history's first 90 s | 26 | 155 | 37 | 6.4 + 1.8 | 44 |

No query failed and no checked answer differed. In the last run 27 GB were anonymous, and 17 were mapped files. Seed 5207 may be the easier one: 0.3.0 has not run on it.

The first run's waits say nothing of the product. I had raised its priority with `nice`, which counts only within one terminal session where the kernel groups processes by session.

## What is left

The targets are 7.5 cores and 40 GB, and both are missed. In the first two profiles of a node, applying samples was a fifth of its CPU and mostly cache misses. In the first,
summary reads were 15%, exact reads 13%, sealing steps 9%, checkpoints 7%, the collector 5% and compaction 4%. No other part stands out.

| idea, not built | estimate |
|---|---|
| Keep the last minutes of a strip in memory after a checkpoint, so that `rate[5m]` opens no file | 4 to 9% of a node's CPU, for 1 GB |
| A larger log limit, since it seems to bring checkpoints early | some of their 7%, for 11 GB of disk |
| Larger rounds on small clusters | 0.3 cores |
| No summary with a group for each series, where only instants ask | a tenth of the summaries' bytes |

Loading history takes 4 to 17% longer than with 0.3.0. It comes series by series, which strips do not suit.

[Fewer checkpoints](checkpoint-period.md), [tails](tails.md) and [short entries](short-entries.md) took up the first two ideas and the history.

## Before tiles

**One 32-core machine with 128 GB holds full load with the default settings, and its slowest queries wait for a core.** This is one run of
commit 722b275. The benchmark shared the machine, and used 3.9 cores. The history is 20 minutes, not the default hour, which makes long ranges cheaper.

```sh
bin/tidemark up --data /tmp/tidemark &
bin/tidemark-bench run --scale 1 --seed 29 --history 20m --warmup 3m --duration 2m --checks 60 --data /tmp/tidemark
```

| | p50, ms | p99, ms |
|---|---|---|
| panel | 5.1 | 98 |
| panel of one pod | 3.8 | 46 |
| panel of all pods | 22 | 383 |
| whole dashboard | 9.6 | 185 |
| first load | 16 | 1,863 |
| alert | 3.8 | 64 |
| ad hoc | 5.6 | 273 |
| write acknowledgement | 46 | 144 |

The cluster used 15.1 cores, 41 GB of disk and 72 GB of resident memory. Of that, 45 GB was anonymous (`RssAnon`), and it was still growing.
History loaded at 22 million samples a second. Summaries answered 93% of panels, with 10 of their 12 GiB. No query failed, and none of 48 checked answers differed.
