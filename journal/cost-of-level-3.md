# What level 3 costs at full load

**Three runs each show no cost of the changes after 0.5.0, up to 27147358, at full load on one machine.** They show no gain either.
The medians of panel p50 and p99, ad hoc p99, write p99 and cores lie within 0.5.0's range, and resident memory is within 3% of it.
The changes include the store's kept counts of series, the division of the store into packages, quotas and level 3.
[An earlier entry](cost-of-fixes.md) has the fixes after 0.4.0. **[Later changes](#after-the-work-on-the-estate) take 11% more cores.**

## Method

0.5.0 (18c31d7c) and 27147358 ran alternately, 0.5.0 first, on a new cluster each time and with no untimed run before them.
Both ran under the `tidemark-bench` of 27147358, on a seed that nobody had tuned to. These are all the runs that were made.
The machine was an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB, which the benchmark shared. Its host had other tenants.

```sh
go build -o bin/ ./cmd/...   # in a checkout of each commit
mkdir -p runs
bin/tidemark-bench compare --scale 1 --seed 7349 --history 5m --warmup 130s --duration 120s --tidemark PROGRAM --dir runs --json run.json
```

## Figures

| every run, in order | 0.5.0 | 27147358 |
|---|---|---|
| panel p50, ms | 5.9 / 5.7 / 5.4 | 5.6 / 5.6 / 5.5 |
| panel p99, ms | 29.1 / 30.3 / 24.1 | 33.5 / 25.3 / 23.9 |
| whole dashboard p99, ms | 77.2 / 73.4 / 66.5 | 90.5 / 62.0 / 67.1 |
| p99 of the 142 first loads, ms | 376 / 527 / 419 | 440 / 350 / 317 |
| alert p99, ms | 30.9 / 35.5 / 26.1 | 31.8 / 28.3 / 26.9 |
| ad hoc p99, ms | 48.3 / 49.8 / 43.8 | 50.3 / 47.4 / 40.8 |
| write acknowledgement p50, ms | 42.5 / 41.2 / 38.1 | 40.4 / 40.4 / 39.6 |
| write acknowledgement p99, ms | 74.9 / 75.7 / 67.8 | 76.4 / 69.2 / 67.8 |
| write acknowledgement p99.9, ms | 124 / 207 / 135 | 135 / 93.2 / 92.3 |
| slowest write acknowledgement, ms | 197 / 273 / 224 | 207 / 152 / 114 |
| slowest live write request, untimed ones included, s | 4.3 / 2.3 / 6.0 | 7.2 / 7.9 / 5.5 |
| cores | 8.12 / 7.73 / 6.88 | 7.67 / 7.44 / 7.35 |
| of those, the nodes' | 6.35 / 5.97 / 5.27 | 5.94 / 5.73 / 5.68 |
| peak resident GB, mapped files included | 34.0 / 34.0 / 33.3 | 34.1 / 33.2 / 33.3 |
| disk bytes a sample, all copies and logs | 18.95 / 18.93 / 18.80 | 18.93 / 18.84 / 18.98 |
| failed queries and writes | 0 / 0 / 0 | 0 / 0 / 0 |
| wrong answers, of 250 to 255 checked | 0 / 0 / 0 | 0 / 0 / 0 |
| loading the history, s | 79 / 70 / 63 | 44 / 50 / 41 |
| samples in the history, billions | 1.12 / 1.10 / 1.07 | 1.01 / 1.02 / 1.01 |
| the cluster's age in the timed part, s | 213–333 / 202–322 / 196–316 | 176–296 / 183–303 / 174–294 |
| the benchmark's own send delay p99, ms | 5.8 / 7.0 / 5.6 | 7.2 / 5.7 / 5.6 |
| CPU used in the whole run, history and benchmark included, s | 4,632 / 4,381 / 4,071 | 4,141 / 4,298 / 4,079 |
| CPU that the host withheld in the whole run, s | 38 / 32 / 7 | 7 / 81 / 3 |

Each run took 3.0 million samples a second, and timed 64,254 panels. None of 1,518 checked answers differed.

## What was worse

- The first run of 27147358 had the worst panel, whole dashboard, ad hoc and write p99 of all six, and the most memory. The host withheld little CPU from it.
- The slowest live write request took 7.2 s in the median run, against 4.3 s. Those requests fell outside the timed part, and the ranges overlap. Their cause was not traced.
- In the last pair, from which the host withheld the least, 27147358 took 7% more cores. In the other two it took 6% and 4% fewer.

## What the runs do not show

- **A cost of a few percent would not show.** 0.5.0's own runs differ by 18% in cores, and by 26% in the panel p99.
- **The slowest writes are not shown to be quicker.** In each run of 0.5.0 the slowest timed write came at a cluster's age of 300 to 316 s, where [earlier runs](cost-of-fixes.md#up-to-33aaff3f) stalled too.
  27147358 loaded the history sooner, so its timed part ended at about that age or before.
- The history loaded in less time in every run: 44 s against 70 in the median. That was not traced to a change.
  It left 27147358 with a cluster 20 to 37 s younger and 3 to 6% fewer samples, which may favour its memory and the whole run's CPU.
- Five minutes of history make long ranges cheap, and leave few ended series. Do not compare these figures with those of 15 minutes.
- The load has one tenant with no quota set. So it times the keeping of counts, but no refusal, runaway or crowd of tenants.
  It has one seed, and no pair, OTLP, loaded rules, bucket or fault. No run was profiled, and changes after 27147358 are not timed.

## After the work on the estate

**Up to the commit "host: retire a full node's ended series in waves", full load takes 11% more cores than on 0.5.0:** 8.65 against 7.77 in the median.
Every run took more than any of 0.5.0. The gateway took 21% more, and the nodes 9%. No run was profiled, so the cause is not known.
Resident memory is 3% less, and a sample takes 4% less disk. The medians of panel p50 and p99, ad hoc p99 and write p99 lie within 0.5.0's range.

The method and the kind of machine are those above, with the new seed 5521 and the later commit's `tidemark-bench`. These are all the runs that were made.

| every run, in order | 0.5.0 | the later commit |
|---|---|---|
| panel p50, ms | 6.0 / 5.7 / 6.1 | 5.9 / 6.0 / 5.9 |
| panel p99, ms | 57.3 / 25.6 / 29.4 | 28.8 / 29.7 / 26.9 |
| whole dashboard p99, ms | 124 / 54.5 / 60.2 | 62.0 / 62.6 / 56.7 |
| p99 of the 172 first loads, ms | 314 / 311 / 287 | 231 / 293 / 268 |
| alert p99, ms | 57.3 / 28.0 / 34.1 | 29.7 / 29.4 / 27.7 |
| ad hoc p99, ms | 86.1 / 47.9 / 53.9 | 50.8 / 48.3 / 47.9 |
| write acknowledgement p50, ms | 42.9 / 40.8 / 43.3 | 39.2 / 39.6 / 39.6 |
| write acknowledgement p99, ms | 137 / 68.5 / 80.3 | 73.4 / 66.5 / 69.9 |
| slowest live write request, untimed ones included, s | 8.6 / 5.7 / 6.3 | 5.5 / 5.6 / 5.9 |
| **cores** | 7.77 / 7.30 / 7.80 | **8.59 / 8.95 / 8.65** |
| of those, the nodes' | 5.96 / 5.53 / 5.95 | 6.46 / 6.74 / 6.46 |
| of those, the gateway's | 1.78 / 1.74 / 1.82 | 2.10 / 2.18 / 2.16 |
| peak resident GB, mapped files included | 32.2 / 31.7 / 31.4 | 30.7 / 30.6 / 30.1 |
| disk bytes a sample, all copies and logs | 19.08 / 19.16 / 19.05 | 18.36 / 18.28 / 18.21 |
| failed queries and writes | 0 / 0 / 0 | 0 / 0 / 0 |
| wrong answers, of 242 to 249 checked | 0 / 0 / 0 | 0 / 0 / 0 |
| loading the history, s | 80 / 58 / 61 | 44 / 42 / 46 |
| samples in the history, billions | 1.11 / 1.06 / 1.07 | 1.01 / 1.01 / 1.02 |
| CPU used in the whole run, history and benchmark included, s | 4,496 / 4,132 / 4,151 | 4,442 / 4,415 / 4,557 |
| CPU that the host withheld in the whole run, s | 52 / 8 / 27 | 10 / 29 / 39 |

- The whole run took 7% more CPU in the median, although it was shorter. Those ranges overlap.
- The first run of 0.5.0 had about twice the panel p99 of its others, and the host withheld the most from it. Do not read a gain from that run.
- The history again loaded sooner, which left a younger cluster with fewer samples. That may account for the smaller memory.
- Changes after that commit are not timed.
- [Shorter runs of a later build](gateway-path.md#full-load-is-still-dearer-than-on-050) still take more cores than 0.5.0.

## After the path of a sample was rebuilt

The build is "journal: record what held writes at the peak", against 0.5.0, alternately on a machine that ran nothing else. The seed was new, 9043. **The runs were shorter than those above:** two minutes of history, 110 s of warm-up and 60 s timed.
Nothing failed, and no answer differed.

| each run, in order | 0.5.0 | this build |
|---|---|---|
| cores | 6.57, 6.37, 6.68 | **7.40, 7.45, 7.16** |
| of the gateway | 1.66, 1.62, 1.67 | 1.95, 1.95, 1.90 |
| of the nodes | 4.89, 4.73, 4.99 | 5.42, 5.48, 5.24 |
| panel p50, ms | 5.6, 5.4, 5.6 | 5.0, 4.9, 4.8 |
| panel p99 | 24.1, 24.8, 25.1 | 23.9, 23.4, 22.9 |
| the slowest of 62 first loads | 105, 84, 92 | 82, 146, 82 |
| write p99 | 67.8, 67.1, 69.2 | 74.2, 72.7, 69.9 |
| peak resident GB | 26.6, 26.3, 25.8 | 23.9, 23.7, 23.5 |
| loading the history, s | 60, 52, 43 | 23, 23, 24 |

**It still takes 13% more cores.** Most of that is [in the writes](gateway-path.md): keys explain a part, and the rest was not traced. The history loaded sooner, so this build held a sixth fewer of its samples, which may flatter its memory and its queries.

## Where the 13% goes

**Keys are enough to explain it, and two small gains take back only a few percent.** The figures are from a busy machine, on four shared cores, so they give shares and not cores at full load.
0.5.0 and "docs: remove the rows of an import's ledger" ran at the same time, both built with `-pgo=off`, and `perf record -e cpu-clock -g` watched both for the same 40 s. This is one run.

```sh
tidemark-bench compare --scale 0.05 --seed 11 --past 0s --history 10s --warmup 20s --duration 100s --up-arg=--shards=64 --tidemark PROGRAM
```

| ns of CPU for each sample written | 0.5.0 | later |
|---|---|---|
| **the gateway** | 800 | 1,110 |
| decoding series, which now includes their keys and shards | 127 | 245 |
| building entries, which now includes the checks | 44 | 78 |
| snappy | 76 | 69 |
| queries | 101 | 109 |
| **the three nodes** | 1,170 | 2,340 |
| resolving keys | 0 | 135 |
| packing the resolved samples again | 0 | 48 |
| reviewing the counts of series | 0 | 35 |
| storing scrapes | 363 | 488 |
| appending to the log | 77 | 249 |
| queries | 89 | 98 |

- At 3 million samples a second, the gateway's first two rows would add 0.46 cores, and the nodes' first two 0.55. The gaps at full load are 0.3 and 0.5, on a quicker machine. So the earlier estimate of 0.3 cores for the nodes' keys was probably low.
- The review takes 15 ns a series, and its rate is bounded. At full load that is about 0.02 cores.
- The log's row, and most of what the table leaves out, are system calls and wake-ups. [A light load pays for the tick](gateway-path.md#the-tick), so these say nothing of full load.
- The store's row is unsettled. In a run at twice the scale, whose senders fell behind, the later build took 8% less there than 0.5.0.
- Three runs at scales of 0.1 and 0.15 fell behind, on shared cores and a shared disk, and timed late samples instead. The review then took 6 to 14% of the nodes' CPU.

Profiles of the whole estate on six nodes, with queries, show no one cause for its ingest either. Applying entries takes 4.5 cores, of which 1.3 wait in the store's fetching ahead.
The gateways' writes take 2.2, checkpoints 0.8, merging files 0.7, keys and packing 0.6, and the log 0.6. **No small change gets from there to 6.**

### Fetching keys' cells across entries

A primary fetched 16 cells ahead within an entry, and the next entry's first 16 on top of those. The estate's entries have about 20 samples. It now lists a frame's addresses first, and fetches 16 at a time whatever entries they are in.

Separate runs of `BenchmarkResolve` could not tell the two apart. The old code took 148, 167 and 118 ns a sample for `fleet`, and the new 152, 122 and 120. For `estate` they took 212, 155 and 138, against 138, 181 and 163.
So both ran in one process, taking that benchmark's frames in turn, on the new seed 8231. The figure is the time that a tenth of 120 frames beat.

| ns a sample, each run | before | after |
|---|---|---|
| `fleet` | 93, 142, 80 | 83, 132, 71 |
| `estate` | 213, 185, 134 | 197, 168, 126 |
| `fleet`, on huge pages | 76, 89, 75 | 70, 78, 67 |
| `estate`, on huge pages | 173, 116, 188 | 153, 104, 163 |

That is 6 to 13% of resolving, or about 0.03 cores at full load by arithmetic. It was not timed in a cluster.

| tried | result |
|---|---|
| fetching for 1, 2 or 4 samples at a time, so that searching overlaps the wait | On small pages, one at a time was up to 41% slower than the old code, and four about the same. On huge pages, two and four were about as quick as 16 |
| passing over a search's first three cells without a branch | 120, 176 and 155 ns for `fleet` against 124, 105 and 132 without it, and about twice as slow for `estate`. Those were separate, noisy runs |

**Wrong guess.** We took the wait to be a full queue of misses. Huge pages save more than any order of fetching, so it is probably finding the pages.

### The compiler's profile

`default.pgo` was older than keys and packed entries. The new one merges the estate's profiles from all members with those of Harborline at scales of 0.07 and 0.15, which make up a little over a quarter of it.
Both builds ran at the same time, without the change above, with `--scale 0.05 --seed 8231 --history 4s --warmup 20s --duration 60s` and 32 shards. No checked answer differed, of 8 in each run.

| seconds of CPU in 50 s, each run | the old profile | the new |
|---|---|---|
| the gateway, in the program | 7.33, 7.92, 7.11 | 7.24, 7.59, 6.99 |
| the nodes, in the program | 14.33, 17.18, 15.44 | 14.07, 16.94, 15.26 |
| the gateway, in the kernel | 2.61, 2.32, 2.31 | 2.26, 2.34, 2.12 |
| the nodes, in the kernel | 5.78, 6.52, 6.84 | 5.83, 6.47, 7.00 |
| cores, as the benchmark reports them | 0.60, 0.66, 0.65 | 0.59, 0.67, 0.64 |

The program's own time is 1 to 4% less in every pair. The benchmark's cores do not show that, and were higher in one. The estate was not timed with the new profile.
