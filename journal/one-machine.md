# One machine: a collapse that only full size showed, and two misses

The target was full load on one 32-core machine with the default `--memory`: a panel p99 of 50 ms on 14 cores. We measured 395 ms on 22.7.
At a tenth of full load, the day's work shows no gain over 0.1.0. The last section has the later runs.

## Method

Each attempt had a fresh 32-core AMD EPYC virtual machine with 128 GB of memory and 79 GB of free disk. Nothing else ran in it, but its host had other tenants.
`tidemark up` had its defaults, and the newer commit's `tidemark-bench` drove both builds. A script summed the members' `RssAnon` and CPU time from `/proc` each second.

A run had to end within 15 minutes. An hour of full load is 10.8 billion samples, which take over 11 minutes to load and nearly all of that disk.
So **no run had the default hour of history**, and the one that finished had 20 minutes. With so little churn behind it, that run does not show that the default
series limit holds for an hour.

## Every run at full load

All are `run --scale 1 --seed 29`, once each.

| commit | history | what happened |
|---|---|---|
| a8b5b9d | 50 min | loaded 16.2 million samples a second on 21 cores, with 40 GiB anonymous. I stopped it at 200 s, before any query or refusal |
| c888f77 | 40 min | fell from 20 cores to 5 after a minute. Ten minutes of history took 390 s, and the next ten had not ended at 870 s |
| b2bd579 | 30 min | the same, with the disk 19% busy. Stopped for a profile at 100 s |
| a8b5b9d | 30 min | a control on that same machine: still 21 cores when I stopped it at 75 s |
| c7b59d2 | 30 min | slow again, and stopped at 190 s. Its cores waited 1,610 s for the host, so it shows little, except that the lock below had left the profile |
| b0f6a9c | 20 min | finished: 16.6 million samples a second, then the figures in performance.md |

So there is no query figure of a8b5b9d at full load on one machine to compare with.

## The collapse

My first guess was the disk, since the new build had run second, after 26 GB of writes. Running it first ruled that out.

A node's profile had 30% in `Store.Stats`, under `seriesLimit.admit`. Past half of its series limit, a node weighed the store for every entry that defined a series.
That takes the read lock of each of 1,024 shards, behind whatever is being applied, and it held the limit's one mutex meanwhile. It also ran on the connection's reader.
The gateway's probes timed out, so it took the link for broken and sent writes through other nodes as well.

Runs at a tenth of full load with default memory stay under half of the limit, which is why they had not shown it.

c7b59d2 weighs the store once for a 128th of the limit, and takes the routine census without the mutex. A second change moved the checks off the reader.
The run that finished has both, so I cannot say what each gains alone. `TestNewSeriesWaitNeitherForOtherShardsNorForARoutineCount` fails without either. `--scale 0.1` with `--memory 9GiB` is past half of the limit, and shows it.

## Where the time goes at b0f6a9c

The slowest 670 panels, those over 372 ms, took 1,330 ms on average. Of that, 1,000 was `node_wait`, 93 the gateway's queue, 90 retries, 61 the network and 57 `node_work`.
Among them, 195 were summary reads of one pod, which waited 737 ms to do 0.2 ms of work. The tail is a queue on the nodes, and cheap reads do not get past it.

One node over the last half minute of warm-up, at 7.6 cores:

| | share of its CPU |
|---|---|
| warming summaries | 31% |
| exact queries | 20% |
| applying writes | 10% |
| reading summaries | 9% |
| checkpoints | 6% |
| summaries' ticks | 5% |
| background marking for the collector | 3% |

No function has over 3.5% by itself. The gateway used 2.4 cores, and its largest item is Snappy decoding, at 12%.

The nodes logged 974 times that the summary budget was full and a summary lost its coverage. I suspect that they warm summaries only to drop them, but did not confirm it.
That is the first thing to look at, and the second is what a cheap read waits behind. The cluster had not settled: in the last half minute sampled, its cores fell from 25 to 20,
and anonymous memory grew from 35 to 45 GiB over the last two minutes.

## A tenth of full load

The six runs of a8b5b9d and df26acd are all in performance.md. None was dropped or repeated. The warm-up was 90 s, so panels that refresh once a minute were still missing
in both builds. There were too few first loads to report.

| seeds 71 / 72 / 73 | a8b5b9d | df26acd |
|---|---|---|
| seconds that cores waited for the host, in the whole run | 96 / 33 / 352 | 326 / 111 / 65 |
| CPU seconds of the whole run, with the load of history and the benchmark | 1,848 / 1,676 / 1,773 | 1,643 / 1,482 / 1,411 |
| peak anonymous memory, GiB | 7.4 / 7.5 / 7.9 | 7.2 / 7.5 / 7.4 |
| the benchmark's own send delay, p99, ms | 4.8 / 9.9 / 4.8 | 8.7 / 12.9 / 6.9 |

The host disturbed df26acd more on two seeds. But on seed 73 it disturbed a8b5b9d more, and df26acd's median panel and write acknowledgement were still slower. So I take the
slower median for real, and do not know its cause. The newer build always ran second. The clear gains are 11 to 20% less CPU over a whole run, most of which is the bulk load,
and 7 to 9% less resident memory.

## Not measured

The panel p99 with 24 hours of history at a tenth of full load, against that with one hour. Finding the collapse took its time.

## The later runs

The waits that went with the table above were:

| seeds 71 / 72 / 73 | a8b5b9d | df26acd |
|---|---|---|
| panel p50, ms | 6.9 / 5.6 / 5.9 | 7.5 / 7.2 / 7.8 |
| panel p99, ms | 18 / 115 / 22 | 32 / 76 / 34 |
| whole dashboard p99, ms | 30 / 193 / 29 | 46 / 110 / 43 |
| alert p99, ms | 22 / 45 / 16 | 21 / 49 / 19 |
| ad hoc p99, ms | 39 / 55 / 41 | 26 / 71 / 43 |
| write acknowledgement p99, ms | 215 / 252 / 222 | 245 / 305 / 252 |
| cores | 1.31 / 1.72 / 1.22 | 1.27 / 1.61 / 1.35 |
| peak resident memory, GB | 9.6 / 10.3 / 8.4 | 8.8 / 9.4 / 7.8 |
| disk with logs, GB | 6.6 / 6.7 / 6.9 | 6.8 / 7.0 / 7.1 |
| loading the history, s | 61 / 52 / 82 | 62 / 51 / 51 |

By bb3f16f the p99 and the cores were [better on all three new seeds](figures-0.2.0-to-0.4.0.md#beside-010), and the median about level. At a fiftieth of full load the median is still slower, by 0.6 to 4.3 ms, and
we never found why.

Full load on one machine went from 395 ms on 22.7 cores, with 57 refusals, to 98 ms on 15.1 with none (722b275), against a target of 50 ms on 14. The suspected loop of warming and evicting [was real](planner.md), and
[old steps](shelf.md) left memory. The slowest hundredth now spend 60 ms waiting for a node's core and 41 at work there, and 20 in the benchmark's own send delay.
