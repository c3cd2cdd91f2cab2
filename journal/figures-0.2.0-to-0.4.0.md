# The figures of 0.2.0 to 0.4.0

Runs on one machine, as the manual gave them. [Performance](../docs/performance.md) has the later ones, and [Benchmark](../docs/internals/benchmark.md) the method.
The comparisons with peers and with 0.1.0 are from 0.2.0 or before. Full load was timed on 0.4.0's code.

## Beside VictoriaMetrics and Prometheus

A fiftieth of full load, which every system holds on a third of its six cores or less: 240,000 series, 60,000 samples a second, 800 queries a minute and an hour of history.
Tidemark has its defaults, with three fsynced copies. VictoriaMetrics 1.150 keeps two copies on three storage processes, and Prometheus 3.16 is one server.
Each seed had a virtual machine of its own, on which the systems ran in the order of the columns.

```sh
taskset -c 6-7 bin/tidemark-bench compare --scale 0.02 --seed 61 --cpus 0-5 --warmup 3m --duration 3m --checks 100 --tidemark bin/tidemark \
  --tidemark OLDER --vmstorage vmstorage --vminsert vminsert --vmselect vmselect --prometheus prometheus
```

| seeds 61 / 62 / 63 | bb3f16f | 0.1.0 | baseline, bb37769 | VictoriaMetrics | Prometheus |
|---|---|---|---|---|---|
| panel p50, ms | 10 / 5.8 / 11 | 7.4 / 5.2 / 6.4 | 6.7 / 6.3 / 7.9 | 132 / 42 / 48 | 73 / 29 / 12 |
| panel p99, ms | 90 / 15 / 44 | 42 / 14 / 53 | 61 / 34 / 109 | 1,302 / 675 / 2,142 | 2,640 / 1,468 / 1,355 |
| ad hoc p99, ms | 41 / 14 / 41 | 28 / 24 / 37 | 12 / 26 / 49 | 506 / 296 / 1,558 | 415 / 1,252 / 2,414 |
| write p99, ms | 226 / 205 / 228 | 195 / 191 / 201 | 171 / 195 / 209 | 12 / 12 / 16 | 146 / 144 / 104 |
| cores | 0.44 / 0.46 / 0.60 | 0.47 / 0.50 / 0.61 | 0.46 / 0.59 / 0.77 | 1.2 / 1.1 / 1.5 | 2.0 / 1.5 / 1.7 |
| peak resident GB | 2.5 / 2.4 / 2.7 | 2.7 / 2.6 / 2.5 | 4.2 / 4.9 / 4.8 | 5.1 / 4.5 / 4.8 | 3.8 / 3.5 / 3.7 |
| disk bytes a sample, all copies and logs | 8.6 / 8.3 / 8.5 | 6.6 / 6.6 / 6.1 | 7.8 / 7.6 / 7.4 | 3.7 / 4.0 / 3.9 | 12 / 12 / 12 |

- **At this size the median panel is slower than 0.1.0's on all three seeds,** and an hour of history takes a third more disk.
- No panel failed, and none of Tidemark's 265 checked answers differed. VictoriaMetrics acknowledges a write without an fsync, and its `rate` differs from Prometheus' by design.
- Three minutes hold about 2,000 panels, and the machines' hosts had other tenants, so the tails are rough.

## Beside 0.1.0

**At a tenth of full load on one machine, bb3f16f takes about a quarter less CPU than 0.1.0 (a8b5b9d), and its panel p99 is lower.** The median panel is no quicker, writes are slower, and the disk is larger.
The builds ran alternately on a 32-core AMD EPYC virtual machine, under one build of the benchmark, on seeds that nobody had tuned to.

```sh
taskset -c 24-31 bin/tidemark-bench compare --cpus 0-23 --tidemark bin/tidemark --scale 0.1 --seed 81 --warmup 90s --duration 60s --checks 100
```

| seeds 81 / 82 / 83 | bb3f16f | 0.1.0 | baseline, bb37769 |
|---|---|---|---|
| panel p50, ms | 5.2 / 5.0 / 4.6 | 4.7 / 5.2 / 4.5 | 5.3 / 5.4 / 4.9 |
| panel p99, ms | 20 / 24 / 15 | 22 / 29 / 26 | 29 / 44 / 44 |
| whole dashboard p99, ms | 29 / 32 / 20 | 32 / 38 / 30 | 61 / 73 / 56 |
| alert p99, ms | 24 / 12 / 13 | 35 / 16 / 15 | 74 / 20 / 27 |
| ad hoc p99, ms | 34 / 22 / 39 | 31 / 27 / 70 | 48 / 39 / 126 |
| write acknowledgement p99, ms | 226 / 222 / 224 | 215 / 215 / 215 | 215 / 215 / 217 |
| cores | 1.01 / 0.87 / 0.92 | 1.24 / 1.25 / 1.32 | 1.50 / 1.71 / 1.68 |
| peak resident memory, GB | 8.3 / 7.7 / 7.6 | 9.0 / 8.6 / 8.1 | 14 / 14 / 13 |
| disk with logs, GB | 7.1 / 7.3 / 6.8 | 6.8 / 6.8 / 6.4 | 8.2 / 8.3 / 8.0 |
| loading the history, s | 45 / 54 / 48 | 53 / 51 / 54 | 76 / 61 / 57 |

The baseline alternated with three further runs of bb3f16f, whose panel p99 was within 1 ms of these. No query failed, and none of 1,018 checked answers differed.
A minute holds only about 3,300 panels, and the machine's host had other tenants, so the tails are rough.

## Full load on one machine

**One 32-core machine with 128 GB holds [full load](../docs/glossary.md) with the default settings, on under nine cores.** This is 0.4.0's code (0637b739) on an idle AMD EPYC virtual machine,
which the benchmark shared. The history is 15 minutes, not the default hour, which makes long ranges cheaper.

```sh
bin/tidemark-bench compare --scale 1 --seed 4108 --history 15m --warmup 150s --duration 90s --tidemark bin/tidemark
```

| | three runs |
|---|---|
| panel p50, ms | 5.8 / 5.5 / 5.8 |
| panel p99, ms | 39 / 36 / 38 |
| whole dashboard p99, ms | 207 / 191 / 209 |
| first load p99, ms | 215 / 233 / 262 |
| ad hoc p99, ms | 70 / 64 / 68 |
| write acknowledgement p99, ms | 78 / 71 / 80 |
| cores | 8.6 / 8.3 / 8.2 |
| peak resident GB, mapped files included | 43 / 44 / 44 |
| disk bytes a sample, all copies and logs | 11.1 / 10.5 / 10.5 |
| loading the history, s | 173 / 168 / 184 |

No panel failed, and no checked answer differed. The tuning was done on this seed.
With so short a history, the disk is mostly logs, which take up to about 10 GB on each node.
Later fixes [may slow the slowest writes](#full-load-beside-030).

## Full load beside 0.3.0

These runs alternated with [those of 0637b739](#full-load-on-one-machine), by the same command.

| three runs | 0.3.0 |
|---|---|
| panel p50, ms | 7.4 / 7.8 / 8.5 |
| panel p99, ms | 88 / 124 / 123 |
| whole dashboard p99, ms | 270 / 337 / 364 |
| first load p99, ms | 901 / 636 / 1,179 |
| ad hoc p99, ms | 182 / 195 / 296 |
| write acknowledgement p99, ms | 147 / 153 / 201 |
| cores | 15.5 / 16.4 / 17.3 |
| peak resident GB, mapped files included | 70 / 70 / 72 |
| disk bytes a sample, all copies and logs | 8.0 / 8.2 / 8.2 |
| loading the history, s | 253 / 232 / 264 |

In the third pair the host withheld 141 and 554 s of CPU.

[The fixes after 0.4.0](cost-of-fixes.md#up-to-33aaff3f), timed up to 33aaff3f, may slow the slowest writes. In the median of three runs, the acknowledgement p99.9 was 682 ms against 168. Those writes came when the cluster was five minutes old, an age that the runs of 0.4.0 did not cover. Its p99, the panel p99 and cores were within the range of 0.4.0.

## Rules

These are of 0.4.0's code, on four cores that the benchmark shared. Rules have not been timed at full load. A rule's cost grows with the series that it reads, with a summary too.

```sh
bin/tidemark-bench compare --scale 0.01 --rules 3000 --queries 20 --history 15m --warmup 70s --duration 1m --checks 0 --rounds 3 \
  --tidemark bin/tidemark --vmstorage vmstorage --vminsert vminsert --vmselect vmselect --vmalert vmalert
```

| cores of the whole system | Tidemark | VictoriaMetrics 1.151 with vmalert | Tidemark's evaluations stored within 1 s |
|---|---|---|---|
| 120,000 series, one rule | 0.36 | 0.39 | |
| 120,000 series, 3,000 rules at 30 s | 0.49 / 0.53 / 0.50 | 3.4 / 3.5 / 3.2 | all |
| 240,000 series, 30,000 rules at 30 s | 2.2 | not run | 99.97% |

No evaluation failed or was missed. Over a week of 23,000 counters with a sample a minute, a backfill of three chained rules at 30 s took 4.5 to 5.9 s,
and a backtest of two alerts 4.4 to 5.1 s.

## Feature by feature

[The survey](../docs/internals/benchmark.md#the-survey) times each feature by itself, with no summaries or result caches except for the viewers. This is one run of bb3f16f on an eight-core virtual machine.

```sh
taskset -c 6-7 bin/tidemark-bench survey --seed 71 --cpus 0-5 --tidemark bin/tidemark \
  --vmstorage vmstorage --vminsert vminsert --vmselect vmselect --prometheus prometheus
```

At the larger size Tidemark is quicker than both peers in 83 of the 100 cases that can be compared. These are three of those, and every case in which it takes over twice as long:

| ms | Tidemark | VictoriaMetrics | Prometheus |
|---|---|---|---|
| a sum of rates over an hour | 21 | 865 | 3,542 |
| `histogram_quantile` over an hour | 53 | 2,726 | 7,821 |
| a minute of remote write | 1,667 | 4,850 | 8,292 |
| all metric names | 18 | 23 | 1.8 |
| all values of `pod` | 9.6 | 11 | 1.2 |
| all label names | 5.7 | 5.3 | 0.93 |
| the series of a pod | 9.0 | 5.5 | 1.9 |
| a regular expression on names, for one host | 9.9 | 4.0 | 7.9 |
| a window function whose parameter is a moving metric | 531 | 114 | 727 |
| the first scrape of 240,000 series | 1,130 | 309 | 3,493 |
| a rollout of every pod | 1,864 | 782 | 3,590 |
