# The figures after 0.5.0

These are all the runs that were made for the release that follows 0.5.0. Each comparison had a fresh AMD EPYC virtual machine with 32 cores and 128 GiB, which the benchmark shared. Its host had other tenants.
The two sides ran alternately, the older or the peer first, each on a new store, with no untimed run. One build of `tidemark-bench`, the later commit's, drove both.
Programs were built with plain `go build`, so with the compiler's profile where a commit has one. No seed had been used before. Cores and memory leave out the benchmark's own.

| target | result |
|---|---|
| full load: panel p99 of 30 ms | missed narrowly: 30.0, 30.6 and 361 |
| full load: first load p99 of 350 ms | met in two runs of three: 255, 257 and 423 |
| full load: 7.5 cores | missed: 9.1, 9.1 and 10.6 |
| full load is no slower or larger than on 0.5.0 | missed in cores, by 13% in the median |
| at most half of VictoriaMetrics' CPU and memory for each copy | met at a tenth of the estate, against its single-node version |
| import at 50 million samples a second | missed: 19.6, 20.2 and 23.1 |

## Full load beside 0.5.0

```sh
bin/tidemark-bench compare --scale 1 --seed 73459 --history 10m --warmup 120s --duration 120s --tidemark PROGRAM
```

| every run, in order | 0.5.0 (18c31d7c) | b3fca410 |
|---|---|---|
| panel p50, ms | 6.2 / 5.6 / 5.6 | 5.1 / 5.2 / 7.4 |
| panel p99, ms | 33.5 / 30.9 / 28.3 | 30.0 / 30.6 / 361 |
| whole dashboard p99, ms | 105 / 95 / 87 | 104 / 95 / 440 |
| the slowest of 89 first loads, which is their p99, ms | 311 / 407 / 276 | 255 / 257 / 423 |
| alert p99, ms | 34 / 31 / 31 | 30 / 29 / 222 |
| ad hoc p99, ms | 61 / 57 / 53 | 57 / 56 / 376 |
| write p50, ms | 43 / 40 / 40 | 40 / 40 / 49 |
| write p99, ms | 84 / 75 / 71 | 75 / 76 / 624 |
| write p99.9, ms | 245 / 279 / 211 | 98 / 103 / 966 |
| slowest live write request, untimed ones included, s | 1.7 / 1.6 / 7.2 | 3.6 / 4.6 / 10.1 |
| **cores** | 8.74 / 8.05 / 7.92 | **9.11 / 9.09 / 10.61** |
| of those, the nodes' | 6.89 / 6.33 / 6.20 | 7.08 / 7.06 / 8.23 |
| of those, the gateway's | 1.82 / 1.69 / 1.69 | 2.00 / 2.01 / 2.35 |
| peak resident GB | 39.1 / 38.7 / 38.5 | 38.2 / 38.3 / 41.9 |
| disk bytes a sample, all copies and logs | 14.2 / 14.3 / 14.2 | 14.5 / 14.3 / 14.4 |
| loading the history, s | 105 / 86 / 91 | 99 / 87 / 101 |
| **failed panels, of 63,711** | 0 / 0 / 0 | **4** / 0 / 0 |
| wrong answers, of 264 to 271 checked | 0 / 0 / 0 | 0 / 0 / 0 |
| the benchmark's own send delay p99, ms | 7.0 / 6.1 / 5.7 | 7.4 / 6.0 / 66 |
| CPU that the host withheld in the whole run, s | 84 / 7 / 5 | 333 / 10 / 1,427 |

- **Four panels, in two refreshes of dashboards, failed with a recovered panic:** 422, `internal error: runtime error: invalid memory address or nil pointer dereference`.
  The run's logs were not kept, so there is no stack. The same seed passed twice, which suggests a race. No other query or write failed.
  A bug with that message was then found and fixed. A node prunes its reply to `topk`, `bottomk`, `histogram_quantile` or `quantile` by `instance` or `pod`, and builds an index to do so.
  The result of a shared scan had no place for one if it had at most 12 groups, so the scan's leader and followers all failed. It was no data race: the reads only had to overlap.
  On three nodes, six such `topk` queries at a time failed 179 times of 180 before the fix, and never after. Six shorter runs of full load on that seed, without the fix, then logged that very stack in five. Two with the fix, on 597e9507, logged no panic; their panel p99 was 31 and 30 ms, on 8.7 and 8.4 cores.
  The first guesses, label indexes that are built off the lock and series that retire in mid-read, showed nothing when their code was read.
- The third run of b3fca410 is by far the worst. The host withheld 3.7 cores from it on average, and the benchmark itself sent late. It was not repeated, so the host is the likely cause and not a proven one.
- The second pair had the quietest host. There the later build took 13% more cores, [as before](cost-of-level-3.md#where-the-13-goes). The new profile shows no gain.
- Both builds take more cores than in the runs with two minutes of history. Do not compare across lengths of history.
- Changes after b3fca410 are not timed. One of them bounds the memory of a large resend, which this load does not have.

## Half of full load beside the first version

The first version takes 19 to 24 of the 32 cores at half, so full load was not tried. A later build [did not hold it](figures-0.1.0.md#full-load-on-one-machine).

```sh
bin/tidemark-bench compare --scale 0.5 --seed 48821 --history 3m --warmup 110s --duration 60s --checks 150 --tidemark PROGRAM
```

| every run, in order | bb37769 | 8f21e2c1 |
|---|---|---|
| panel p50, ms | 36 / 14 / 16 | 4.5 / 4.8 / 4.4 |
| panel p99, ms | 696 / 247 / 273 | 14.5 / 15.9 / 14.5 |
| whole dashboard p99, ms | 1,958 / 792 / 703 | 25 / 26 / 24 |
| the slowest of 31 first loads, ms | 2,916 / 1,144 / 445 | 55 / 55 / 64 |
| alert p99, ms | 689 / 350 / 308 | 18 / 17 / 15 |
| ad hoc p99, ms | 824 / 361 / 379 | 20 / 21 / 19 |
| write p99, ms | 1,573 / 1,203 / 1,057 | 53 / 54 / 52 |
| cores | 23.7 / 19.3 / 20.4 | 3.70 / 3.84 / 3.46 |
| peak resident GB | 51.8 / 50.1 / 50.5 | 11.7 / 11.6 / 11.7 |
| disk bytes a sample, all copies and logs | 15.6 / 15.7 / 15.1 | 16.2 / 16.3 / 16.3 |
| loading the history, s | 48 / 28 / 33 | 15 / 13 / 13 |
| failed queries and writes | 0 / 0 / 0 | 0 / 0 / 0 |
| wrong answers, of 113 to 119 checked | 0 / 0 / 0 | 0 / 0 / 0 |
| the benchmark's own send delay p99, ms | 136 / 48 / 58 | 4.6 / 4.6 / 3.9 |
| CPU that the host withheld in the whole run, s | 120 / 66 / 162 | 18 / 4 / 1 |

The first version nearly fills the machine, so much of its wait is queueing, and some is the benchmark's delay. Its disk is a little smaller for each sample.

## A tenth of the estate beside VictoriaMetrics

The cluster version of 1.151.0 could not be had, so the peer is the single-node one, built from its Go module. It keeps one copy, and acknowledges without a sync. Tidemark is `tidemark up`, with three copies.
Each store was loaded, timed with writes alone, and then timed with 200 queries a second.

```sh
victoria-metrics -retentionPeriod=15d -search.latencyOffset=1ms -search.maxUniqueTimeseries=100000000 -search.maxSeries=100000000 \
  -search.maxSamplesPerQuery=0 -search.maxConcurrentRequests=64 -search.maxQueueDuration=30s -search.logSlowQueryDuration=0
run="bin/tidemark-bench run --workload estate --scale 0.1 --seed 60317 --history 10m --url URL --data DIR"   # and --lenient --pid PID for the peer
$run --queries 1 --checks 0 --warmup 30s --duration 30s --json 1.json
$run --resume 1.json --checks 100 --warmup 80s --duration 60s
```

| every run, in order | VictoriaMetrics | 5f2e4b51 | its median for each copy, over the peer's |
|---|---|---|---|
| loading the history, s | 116 / 117 / 110 | 15 / 15 / 15 | |
| writes alone: cores | 1.45 / 2.87 / 1.60 | 1.28 / 1.15 / 1.26 | 0.26 |
| writes alone: peak resident GB | 14.1 / 13.3 / 19.8 | 7.9 / 7.3 / 7.8 | 0.19 |
| writes alone: write p99, ms | 17 / 19 / 16 | 62 / 53 / 56 | |
| cores | 3.99 / 3.71 / 3.71 | 2.07 / 2.06 / 2.10 | 0.19 |
| peak resident GB | 21.5 / 17.8 / 20.7 | 8.6 / 8.6 / 8.5 | 0.14 |
| panel p50, ms | 9.6 / 9.8 / 8.9 | 4.7 / 4.6 / 4.7 | |
| panel p99, ms | 127 / 108 / 117 | 22.7 / 22.9 / 23.4 | |
| rule p99, ms | 66 / 62 / 57 | 6.7 / 7.2 / 6.9 | |
| ad hoc p99, ms | 458 / 340 / 276 | 42 / 40 / 39 | |
| write p50, ms | 9.6 / 9.2 / 9.1 | 29 / 29 / 29 | |
| write p99, ms | 23 / 22 / 21 | 46 / 46 / 46 | |
| disk GB, with logs | 3.4 / 3.5 / 3.3 | 5.7 / 5.6 / 5.7 | |
| failed queries and writes | 0 / 0 / 0 | 0 / 0 / 0 | |
| answers that differ, of about 169 | 105 / 110 / 108; its `rate` differs by design | 0 / 0 / 0 | |
| CPU that the host withheld in the whole run, s | 31 / 36 / 43 | 23 / 29 / 11 | |

- **Dividing by three flatters Tidemark when queries run,** since a query reads one copy. Undivided, it takes 0.56 of the peer's cores and 0.42 of its memory.
- The peer's writes were timed 30 s after its bulk load, so its cores may include merging. Against its best run, a copy takes 0.29. Its slower load also left it 12% more samples, and its caches grow with the machine's memory.
- The peer acknowledges writes two to three times as soon, and takes less disk in all.
- **This is not the largest size that the peer holds.** One run at `--scale 0.2`, after its third, needed about 225 s for the history, and met our limit of six minutes before it reported. The third figure of withheld CPU includes it. Tidemark was not run at that size.

## Import

5f2e4b51 imported 794,924,427 samples into three new nodes, after each of its runs above. [The last runs](import-at-the-clusters-speed.md#on-32-cores) had 10.5 to 15.1 million a second.

```sh
bin/tidemark-bench blocks blocks --seed 60317 --scale 0.004 --count 8
scripts/time-import bin/tidemark blocks
```

| every run, in order | |
|---|---|
| million samples a second | 19.6 / 20.2 / 23.1 |
| cores | 10.1 / 10.7 / 11.4 |
| ns a sample in the command; gateway; nodes | 81; 88; 344 / 84; 95; 350 / 79; 87; 329 |

The command's progress reached 100% at least 9 s before it ended. That wait was not traced. The imported samples were counted, and not queried.
