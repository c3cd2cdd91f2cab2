# Comparing with peers

[Performance](../docs/performance.md) has the current figures. This is how they came about, and the ones that they replaced.

## Was the first comparison fair?

It left two doubts: VictoriaMetrics ran only with three storage processes, and might still have been merging its bulk load.

**Merging.** `compare` now watches `vm_active_merges` under live writes, and starts the warm-up when each vmstorage has merged no files for three
looks in a row. The wait was 11 to 33 s, and the looks alone take 3 s a process. So merging had been over long before the timed part, and
that doubt was unfounded.

**Storage processes.** I tried 3, 6 and 9 at a thirty-second of full load on five cores, on two seeds. Six gave VictoriaMetrics its lowest panel p99 on
both, though three was better in the median, in memory and disk, and on one seed in ad hoc p99. Six became the rival because the panel p99 is the headline. That
flatters our memory ratio: with three it had held 15.4 GB on its easiest seed, below. We were best with three, and more only cost memory and logs.
These were single runs on a machine with a load average near 100, and I did not repeat the choice at a tenth.

## The rounds at 0b2d2c5

Three alternating rounds with a ramp need 50 minutes, and there were about 40. Two ran alternately. For the third, Tidemark ran on a second machine, where
VictoriaMetrics' cluster version could not be had. That run was our worst, at a panel p99 of 81 ms. Its host withheld 18 CPU seconds, against 1 to 4 in the
baseline's runs, but I did not repeat it to tell the host from the seed.

## Full load on one machine

Ten times a tenth's 1.2 to 1.7 cores suggested that 32 would do. That was wrong: the cluster took 27. There are ten times the queries, and a fleet-wide one also reads ten
times the series, so I think the cost of wide misses grows a hundredfold. I took no profile. Summaries answered 70% of panels, against 87% at a tenth, and I did not see whether
their budget was full or a longer warm-up would have helped. The host also withheld 703 of about 19,900 CPU seconds.

The first try used the defaults and ended in the history load, at the limit of 13,522,966 live series a node. Each of three nodes holds every series. A series
retires after 10 to 15 minutes by the clock, and the load brought over half an hour of churn in six. By arithmetic a steady run would have 12.75 million, just inside.
The second try raised `--memory` from 75 to 96 GiB.

## The release check

Since 0b2d2c5, reads had gained a brake and gateways a shared cache, so I timed everything again on unused seeds. The clusters ran strictly
alternately on one machine, and every run that I started is in the docs.

**The first run was spoiled by my own script.** It started when the commit was chosen, over four minutes before the cores were free. Other programs shared them
during the history load (129 s, against 50 to 70 otherwise) and the warm-up, and the host withheld one to two cores until about the middle of the ramp. I kept it. The same seed
and commit on an idle machine had a panel p99 of 29 ms, not 39. During VictoriaMetrics' run of that seed the host withheld up to half a core.

**The highest rate seemed to have halved**, from 215,269 to 117,377, and I suspected the brake. But VictoriaMetrics had fallen eightfold between the same two
seeds. So I ran 0b2d2c5 and 2c5b6a6 on seed 61, once each, on an idle machine:

| p99 of all queries, ms, at so many a minute | 4,000 | 16,000 | 64,000 | 117,377 | 128,000 | 181,019 | 256,000 |
|---|---|---|---|---|---|---|---|
| 0b2d2c5 | 28 | 48 | 122 | 140 | 13,907 | | |
| 2c5b6a6 | 27 | 63 | 113 | | 93 | 308 | failed |

It was the seed. I do not claim a gain either: one step of 20 s decides the search, and 6001c48 failed the same step on the busy machine.
In the timed part the two had panel p99s of 28 and 27 ms, whole dashboards 73 and 88 ms, 1.38 and 1.44 cores, and 10.2 and 10.9 GB.

**Not explained:** at 16,000, five queries failed in both runs of the newer code and none in the older's. None was a 503. The ramp keeps no other
error's text, and gives up on what is still waiting a second after the step. The older run had drawn other viewers (15,570 sent a minute, against 16,455).
The ramp now keeps every error's text. One more run of 2c5b6a6 to that step, on another machine, sent 16,551 a minute and failed none.

Prometheus was to run on seed 61. I gave it seed 62 once 61 had overloaded VictoriaMetrics, since a second collapse would have said little.
The brake changed once more (2c5b6a6) while these ran. Only the ramp and the survey were repeated on it. The storms ran at c7735ed, whose code is that of 6001c48.

**Six of the survey's 24-hour queries were 1.3 to 1.6 times slower** than at 0a03f9d, while the median case was unchanged (0.97). I ran that scene twice for
each commit, all four at once on five cores each, with the data in memory. Most of the gap went: the quantile took 59 and 56 ms before and 55 and 64 now, and one
`increase` 27 and 26 against 31 and 26. The hourly `increase` stayed slower (60 and 58 against 67 and 69), as did loading the day (31 and 30 s against 34 and 33).
I did not look for the cause, nor repeat the plain selector, which was 1.5 times slower.

## Superseded figures

### Beside the peers at 0b2d2c5

A tenth of full load: 1.2 million series, 300,000 samples a second, 4,000 queries a minute and an hour of history. Each system had
16 cores of a 32-core AMD EPYC virtual machine with 125 GiB. Tidemark is commit 0b2d2c5 with its defaults: three nodes and three fsynced
copies. VictoriaMetrics 1.150 keeps two copies on [six storage processes](figures-0.1.0.md#the-number-of-storage-processes). Prometheus 3.14 is one
server. No seed had been used before.

```sh
bench="taskset -c 12-15 bin/tidemark-bench compare --scale 0.1 --seed 41 --cpus 16-31 --warmup 2m --duration 2m --checks 150"
$bench --tidemark bin/tidemark
$bench --nodes 6 --vmstorage vmstorage --vminsert vminsert --vmselect vmselect
$bench --prometheus prometheus
```

| | Tidemark, seeds 41 / 42 / 43 | VictoriaMetrics, the same | Prometheus, seed 41 |
|---|---|---|---|
| panel p50, ms | 3.7 / 3.9 / 5.8 | 65 / 81 / 97 | 49 |
| panel p99, ms | 21 / 23 / 81 | 1,144 / 4,385 / 2,207 | 8,887 |
| whole dashboard p99, ms | 30 / 29 / 66 | 3,253 / 4,701 / 4,429 | failed |
| first load p99, ms | 75 / 67 / 217 | 1,998 / 1,453 / 7,504 | 9,434 |
| alert p99, ms | 7.7 / 13 / 29 | 458 / 2,588 / 2,640 | 532 |
| ad hoc p99, ms | 32 / 68 / 56 | 1,939 / 4,429 / 2,163 | 16,470 |
| failed panels | 0 / 0 / 0 | 0 / 0 / 0 | 12 |
| cores | 1.2 / 1.6 / 1.5 | 10.7 / 12.3 / 11.0 | 15.4 |
| peak resident memory, GB | 9.4 / 10.0 / 8.9 | 21.0 / 21.7 / 19.9 | 25.2 |
| write acknowledgement p99, ms | 209 / 215 / 215 | **24 / 36 / 31** | 311 |
| disk bytes per sample and copy | 1.85 / 1.93 / 1.93 | 1.84 / 1.84 / 1.94 | 11.85 |
| loading the history, s | 54 / 50 / 78 | 163 / 184 / 178 | 88 |
| checked answers that differ from Prometheus' engine | 0 of 230 / 0 of 118 / 0 of 139 | most: its `rate` differs by design | 0 of 132 |

- **VictoriaMetrics wins on write acknowledgements and on disk.** It does not wait for an fsync. A copy takes about the same room, but with three to its
  two we need 1.5 to 1.6 times its disk. [Single features](figures-0.1.0.md#feature-by-feature) have more wins for the peers.
- Seeds 41 and 42 ran alternately on one machine, with tests on its other cores and its disk. Tidemark's seed 43 and Prometheus ran on an idle
  machine of the same kind, and VictoriaMetrics' seed 43 on the first.
- Both peers are near or past their limit at this rate, so much of their wait is queueing. At half the rate, VictoriaMetrics' p99 over all
  queries was 314 ms on seed 41. Ours was 20 ms at the whole rate.
- Two minutes hold only 6 to 31 first loads, so that row is the slowest of them.

#### Its highest query rate

The runs on seed 41 went on with `--ramp 6`, [once for each system](../docs/internals/benchmark.md#the-highest-query-rate). Their checks are counted above.

| queries a minute | Tidemark | VictoriaMetrics |
|---|---|---|
| the highest with p99 under 1 s | 215,269, at 565 ms, with 0.3% unanswered | 3,364, at 440 ms |
| the lowest that failed | 256,000, with 18% refused | 3,437 |
| the highest with p99 under 100 ms | 128,000, at 47 ms | none of those tried |

A step is timed for only 20 s. VictoriaMetrics' limit is not sharp: at 4,000 its p99 was 1,078 ms.

### Beside the baseline at 4382e85

The tag `baseline` (bb37769) and commit 4382e85 ran alternately on an otherwise idle machine, by the first command above and under one
build of the benchmark. No panel failed, and none of 759 checked answers differed. Each cell gives seeds 31 / 32 / 33.

| | baseline | 4382e85 |
|---|---|---|
| panel p99, ms | 66 / 32 / 19 | 29 / 21 / 18 |
| whole dashboard p99, ms | 124 / 85 / 38 | 45 / 45 / 31 |
| first load p99, ms | 105 / 85 / 65 | 80 / 61 / 45 |
| alert p99, ms | 77 / 20 / 27 | 16 / 15 / 18 |
| ad hoc p99, ms | 160 / 65 / 72 | 60 / 44 / 66 |
| write acknowledgement p99, ms | 219 / 215 / 211 | 213 / 217 / 213 |
| cores | 2.3 / 1.5 / 1.4 | 1.3 / 1.4 / 1.2 |
| peak resident memory, GB | 17.8 / 14.2 / 14.7 | 10.2 / 8.9 / 9.6 |
| disk bytes per sample and copy | 2.49 / 2.41 / 2.49 | 2.05 / 1.95 / 2.08 |
| loading the history, s | 80 / 65 / 78 | 62 / 57 / 64 |

Seeds differ by more than the builds do in waits and cores, so compare within a seed.

### The miss storm at 75c7198 and c3565a1

`tidemark-bench storm --queries 3000 --calm 40s` adds 10,000 queries a second for two minutes. The first column is commit 75c7198 with
`--warmup 90s` on an otherwise idle machine: the cluster on 24 cores, and the benchmark on eight.

| | texts that repeat | `--never-repeat` |
|---|---|---|
| summaries served 95% after | 5 s, and 100% after the first minute | never, as expected |
| refused | 1.9% | 76% |
| established dashboards' p99, before and during | 13 and 16 ms | 24 and 25 ms |
| their failures | 0 of 4,759 | 0 of 3,860 |
| controller | 0.023 cores, 6 kB a second | 0.025 cores, 17 kB a second |
| plan versions a minute | 6.0 | 3.5 |
| summaries removed and added again | 0 | 0 |
| five quiet panels, from the third miss to a summary answer | 1 to 9 s | 1 to 10 s |
| write acknowledgement, p99 | 185 ms | 187 ms |

### The survey at 0a03f9d

Seed 71, on five cores of a busy machine. Tidemark was the quickest in 86 of 101 cases, and no answer differed, there or with `--seed 905 --scale 0.003`.
The writes, the viewers and the restart are from a second run. In the first, other programs stalled the disk: OTLP took 62 s, the rollout 6.2 s and the
restart 16 s. That new series took 187 and 1,022 ms at 2c5b6a6 too is chance: the raw times differ in the next digit.

| ms | small | large |
|---|---|---|
| remote write 1.0, 3.6 million samples | 234 | 1,630 |
| remote write 2.0, the same | 589 | 2,126 |
| OTLP, 1.9 million | 737 | 4,533 |
| 240,000 new series | 187 | 1,022 |
| a rollout of every pod | 198 | 1,024 |
| a 20-minute backlog, 7 million samples | 740 | 3,024 |
| the same, out of order | 720 | 5,764 |
| an hour of history, 216 million | 2,831 | 37,714 |
| restart | 1,690 | 2,462 |
| 100 viewers, a whole dashboard | 5.2 | 9.1 |
| one pod, an instant | 0.62 | 0.67 |
| `sum` of `rate` | 9.8 | 41 |
| `histogram_quantile` | 23 | 84 |
| `rate` of 7,700 series | 30 | 338 |
| `topk` | 12 | 45 |
| `sum` of `label_replace` | 11 | 33 |
| join with an info metric | 20 | 125 |
| join, `/ on group_left` | 29 | 184 |
| join, `and on` | 13 | 58 |
| subquery of each series | 6.7 | 30 |
| native histograms, a quantile | 28 | 152 |
| regex on two labels | 2.9 | 13 |
| regex on names, one host | 4.1 | 6.3 |
| no name, one pod | 5.1 | 5.8 |
| no name, all series | 11 | 105 |
| a bare range selector | 20 | 196 |
| a window parameter that follows a metric | 56 | 609 |
| all label names | 3.7 | 3.6 |
| all metric names | 5.9 | 9.9 |
| all values of `pod` | 3.6 | 5.7 |
| label values of a metric and job | 0.52 | 0.88 |
| series of a pod | 3.9 | 4.9 |
| series of a metric | 8.7 | 78 |
| 24 hours, `histogram_quantile` | 20 | 63 |
| 24 hours, one `increase` | 13 | 27 |

### Beside VictoriaMetrics at 75c7198

A tenth of full load: 1.2 million series, 300,000 samples a second, 4,000 queries a minute and an hour of history. Tidemark (commit
75c7198, defaults, three fsynced copies) and a VictoriaMetrics 1.150 cluster (two copies, deduplication, caches on) each had three
storage processes on the same 16 cores of a 32-core AMD EPYC virtual machine. They ran alternately, once for each seed. Tests ran on
the other cores and shared the disk. No seed had been used for tuning.

```sh
taskset -c 12-15 bin/tidemark-bench compare --scale 0.1 --seed 4 --cpus 16-31 --warmup 2m --duration 2m --checks 150 \
  --tidemark bin/tidemark --vmstorage vmstorage --vminsert vminsert --vmselect vmselect
```

Each cell gives seeds 4, 5 and 6.

| | Tidemark | VictoriaMetrics |
|---|---|---|
| panel p50, ms | 2.8, 4.1, 3.5 | 17,310, 10.7, 98 |
| panel p99, ms | 33, 22, 14 | failed, 938, 2,945 |
| whole dashboard p99, ms | 47, 32, 33 | failed, 2,774, 8,372 |
| first load p99, ms | 22, 24, 40 | failed, 1,542, 3,891 |
| ad hoc p99, ms | 25, 23, 30 | 29,041, 792, 2,343 |
| failed panels | 0, 0, 0 | 124, 0, 0 |
| cores | 1.2, 1.7, 1.2 | 15.3, 6.5, 12.8 |
| peak resident memory, GB | 11.5, 10.1, 10.4 | 23.7, 15.4, 23.5 |
| write acknowledgement p99, ms | 207, 217, 209 | **46, 13, 30** |
| disk bytes per sample and copy | 2.5, 2.5, 2.4 | **2.0, 2.0, 2.0** |
| loading the history, s | 55, 48, 45 | 203, 168, 215 |
| checked answers that differ from Prometheus' engine | 0 of 134, 0 of 119, 0 of 126 | not comparable: its `rate` differs by design |

- **VictoriaMetrics wins on write acknowledgements and on disk.** It does not wait for an fsync, and it keeps two copies to our three.
- Seed 4 overloaded VictoriaMetrics, and seed 6 came close, so their waits are mostly queueing. Seed 5 is the fair comparison.
- It was not tried with other numbers of storage processes, and its timed part began two minutes after a bulk load, so it may still
  have been merging. It compresses replies, which that commit of Tidemark did only from 4 MiB.
- Two minutes hold only about nine first loads. One of a fleet-wide dashboard takes hundreds of milliseconds.
- Not measured: Prometheus at this size, the highest query rate at this size, and anything larger than a tenth of full load.

### Beside the baseline at 75c7198

The tag `baseline` (bb37769) and commit 75c7198 ran alternately on an otherwise idle machine of the same kind, by the command above
with `--warmup 90s --duration 90s`. No checked answer differed. Each cell gives seeds 4, 5 and 6.

| | baseline | 75c7198 |
|---|---|---|
| panel p99, ms | 123, 38, 372 | 50, 16, 30 |
| whole dashboard p99, ms | 238, 75, failed | 76, 29, 47 |
| alert p99, ms | 52, 21, 102 | 31, 23, 17 |
| ad hoc p99, ms | 67, 36, 189 | 37, 24, 64 |
| write acknowledgement p99, ms | 213, 215, 219 | 217, 215, 213 |
| failed panels | 0, 0, 4 | 0, 0, 0 |
| cores | 2.4, 1.5, 3.4 | 1.7, 1.3, 1.2 |
| peak resident memory, GB | 15.9, 14.7, 24.1 | 11.4, 9.9, 9.9 |

### The highest query rate at 6912ed1

One run at commit 6912ed1, with 240,000 series, each system on the same four cores of a busy 32-core AMD EPYC. No checked answer of Tidemark's differed.

```sh
taskset -c 20 bin/tidemark-bench compare --scale 0.02 --seed 5 --queries 4000 --cpus 16-19 --warmup 30s --duration 20s --checks 60 --ramp 4 \
  --tidemark bin/tidemark --up-arg=--memory=11GiB --vmstorage vmstorage --vminsert vminsert --vmselect vmselect
```

| queries a minute | Tidemark | VictoriaMetrics |
|---|---|---|
| the highest with p99 under 1 s | 64,000, at 80 ms | 1,682, at 710 ms |
| the lowest that failed | 128,000 | 2,000 |

At 128,000 Tidemark used all four cores, refused 13% of queries, and **its writes fell more than 10 s behind**. VictoriaMetrics' steps ended within five
minutes of a bulk load, so it may still have been merging.
