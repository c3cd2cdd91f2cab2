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

## The last rounds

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

## Superseded figures

### Beside VictoriaMetrics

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

### Beside the baseline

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

### The highest query rate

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
