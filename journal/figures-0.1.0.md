# The figures of 0.1.0

These stood in the docs of 0.1.0 (a8b5b9d). The write path, the store, summaries and scheduling have been rewritten since, so they
describe that release and the commits that they name. [Performance](../docs/performance.md) and [Scale](../docs/scale.md) have the current ones.

## One machine

These figures are from one machine. Scale has those of 25 to 1,000 nodes on separate machines. Each section names its commit.
Commits 6001c48 and 2c5b6a6 differ only in the brake on reads when cores are short.

### Beside VictoriaMetrics and Prometheus

A tenth of full load: 1.2 million series, 300,000 samples a second, 4,000 queries a minute and an hour of history. Each system had
16 cores of a 32-core AMD EPYC virtual machine with 125 GiB. Tidemark is commit 6001c48 with its defaults: three nodes and three fsynced
copies. VictoriaMetrics 1.150 keeps two copies on six storage processes. Prometheus 3.14 is one
server. No seed had been used before.

```sh
bench="taskset -c 12-15 bin/tidemark-bench compare --scale 0.1 --seed 61 --cpus 16-31 --warmup 2m --duration 2m --checks 150"
$bench --tidemark bin/tidemark
$bench --nodes 6 --vmstorage vmstorage --vminsert vminsert --vmselect vmselect
$bench --prometheus prometheus
```

| | Tidemark, seeds 61 / 62 / 63 | VictoriaMetrics, the same | Prometheus, seed 62 |
|---|---|---|---|
| panel p50, ms | 7.7 / 3.9 / 4.9 | 21,333 / 108 / 337 | 124 |
| panel p99, ms | 39 / 21 / 31 | failed / 1,827 / 6,726 | 12,971 |
| whole dashboard p99, ms | 105 / 44 / 45 | failed / 12,219 / 13,633 | failed |
| first load p99, ms | 73 / 71 / 53 | failed / 2,142 / 9,720 | 9,720 |
| alert p99, ms | 21 / 10 / 13 | failed / 2,251 / 5,910 | 3,221 |
| ad hoc p99, ms | 47 / 29 / 27 | failed / 1,998 / 8,626 | 18,013 |
| failed panels, of about 6,500 | 0 / 0 / 0 | 161 / 0 / 0 | 21 |
| cores | 1.9 / 1.3 / 1.4 | 15.3 / 11.3 / 13.3 | 15.1 |
| peak resident memory, GB | 10.6 / 9.2 / 10.1 | 26.9 / 23.1 / 27.0 | 26.6 |
| write acknowledgement p99, ms | 226 / 209 / 213 | **48 / 32 / 37** | 832 |
| disk bytes per sample and copy | 1.92 / 1.94 / 2.02 | 1.95 / 1.87 / 2.00 | 11.42 |
| loading the history, s | 129 / 52 / 50 | 215 / 157 / 178 | 93 |
| checked answers that differ from Prometheus' engine | 0 of 198 / 0 of 133 / 0 of 128 | most: its `rate` differs by design | 0 of 132 |

- **VictoriaMetrics wins on write acknowledgements and on disk.** It does not wait for an fsync. A copy takes about the same room, but with three to its
  two we need 1.5 to 1.6 times its disk. Single features have more wins for the peers.
- **Both peers are near or past their limit at this rate**, so much of their wait is queueing, and the ratios would be smaller at a lower one.
  Seed 61 overloaded VictoriaMetrics. At an eighth of that seed's rate, its p99 over all queries was 1,227 ms. Ours was 35 ms at the whole rate.
- The clusters ran alternately, and Prometheus last. Fault tests kept 6 to 11 of the machine's other 12 cores busy, and shared its disk.
  On seed 61 other programs also used Tidemark's own cores, until about the start of the timed part.
- Two minutes hold only 12 to 18 first loads, so that row is the slowest of them.

#### The highest query rate

The runs on seed 61 went on with `--ramp 6`, once for each system. Their checks are counted above.
The last column is the same command on an idle machine of the same kind, where none of 203 checked answers differed.

| queries a minute | Tidemark, 6001c48 | VictoriaMetrics | Tidemark, 2c5b6a6, idle machine |
|---|---|---|---|
| the highest with p99 under 1 s | 117,377, at 83 ms | 420, at 841 ms | 181,019, at 308 ms, with 0.4% unanswered |
| the lowest that failed | 128,000, at 3,453 ms | 500, at 1,227 ms | 256,000, with 23% refused |
| the highest with p99 under 100 ms | 117,377 | none of those tried | 128,000, at 93 ms |

A step is timed for only 20 s, and the limits are not sharp: at 64,000 our p99 was 399 ms in one run and 113 in the other. At 16,000, five of
about 5,500 queries got no answer in both. The seed matters most to VictoriaMetrics, which held 3,364 on
[another](peers.md#beside-the-peers-at-0b2d2c5).

#### The number of storage processes

The same command with `--scale 0.03125 --duration 90s --checks 100` and `--nodes`, on five cores of a busy machine, at commit 4382e85.
Each cell gives seeds 21 / 22.

| | panel p99, ms | ad hoc p99, ms | cores | peak resident memory, GB |
|---|---|---|---|---|
| Tidemark, 3 | 25 / 28 | 29 / 101 | 0.5 / 0.5 | 3.5 / 3.7 |
| Tidemark, 6 | 31 / 33 | 34 / 142 | 0.5 / 0.5 | 4.0 / 4.4 |
| Tidemark, 9 | 61 / 34 | 30 / 106 | 0.5 / 0.6 | 4.7 / 5.0 |
| VictoriaMetrics, 3 | 2,058 / 6,029 | 957 / 6,150 | 1.5 / 2.4 | 6.5 / 20.2 |
| VictoriaMetrics, 6 | 1,589 / 1,863 | 1,439 / 2,207 | 1.6 / 2.4 | 9.8 / 20.9 |
| VictoriaMetrics, 9 | 2,121 / 2,390 | 689 / 2,487 | 1.5 / 2.6 | 11.5 / 19.0 |
| Prometheus, 1 | 2,462 / 7,069 | 1,654 / 17,310 | 1.5 / 3.8 | 5.7 / 7.8 |

Each cluster is compared at the number with the lowest panel p99. VictoriaMetrics can need a third less memory with three than with six.

### Beside the baseline

The tag `baseline` (bb37769) and commit 6001c48 ran alternately on an otherwise idle machine, by the first command on this page and under one
build of the benchmark. No panel failed, and none of 760 checked answers differed. Each cell gives seeds 61 / 62 / 63.

| | baseline | 6001c48 |
|---|---|---|
| panel p50, ms | 6.5 / 5.7 / 7.0 | 5.8 / 5.0 / 6.0 |
| panel p99, ms | 72 / 37 / 47 | 29 / 19 / 33 |
| whole dashboard p99, ms | 173 / 696 / 77 | 81 / 39 / 42 |
| first load p99, ms | 132 / 104 / 101 | 80 / 73 / 48 |
| alert p99, ms | 41 / 28 / 21 | 20 / 16 / 17 |
| ad hoc p99, ms | 75 / 78 / 41 | 52 / 56 / 39 |
| write acknowledgement p99, ms | 217 / 215 / 215 | 217 / 213 / 215 |
| cores | 2.4 / 1.7 / 1.6 | 1.5 / 1.3 / 1.4 |
| peak resident memory, GB | 18.6 / 16.1 / 15.8 | 10.8 / 9.3 / 10.0 |
| disk bytes per sample and copy | 2.55 / 2.38 / 2.44 | 2.10 / 1.94 / 2.02 |
| loading the history, s | 90 / 73 / 75 | 70 / 63 / 65 |

Seeds differ by about as much as the builds do in waits and cores, so compare within a seed.

### Full load on one machine

**One 32-core machine takes the writes of full load, but does not keep up with its wide queries.** This is one run of commit 0b2d2c5 with
12 million series, 3 million samples a second and 40,000 queries a minute. The cluster shared the machine with the benchmark, which used three
cores. The history is half an hour, not an hour, because the run had to fit in 15 minutes.

```sh
bin/tidemark-bench compare --scale 1 --seed 44 --history 30m --warmup 3m --duration 2m --checks 60 \
  --tidemark bin/tidemark --up-arg=--memory=96GiB
```

| | p50, ms | p99, ms | failed |
|---|---|---|---|
| panel | 17 | 1,006 | 251 of 63,976 |
| panel of one pod | 15 | 187 | 0 of 21,439 |
| panel of all pods | 109 | failed | 152 of 2,609 |
| whole dashboard | 29 | failed | 93 of 3,280 |
| alert | 14 | 3,488 | 36 of 10,400 |
| ad hoc | 18 | 21,122 | 32 of 5,666 |
| write acknowledgement | 64 | 333 | 0 of 204,074 |

The cluster used 27 cores, 109 GB resident (about 72 GB of it anonymous) and 48 GB of disk. Summaries answered 70% of panels. Half the failures were
refusals and half timeouts. None of 51 checked answers differed.

With the default `--memory`, the same run ended while loading history: nodes refused new series at their limit of 13.5 million.

### Wide panels on the gateway

The gateway's own time, JSON included, for panels with as many groups as full load has. Two runs on five cores of a busy 32-core AMD EPYC, at commit 4504fe9:
`go test ./internal/read/engine -run - -bench 'Wide$' -benchtime 6x`.

| ms | groups | a refresh of 22 steps | a whole hour |
|---|---|---|---|
| `histogram_quantile` by pod | 40,500 | 13, 19 | 102, 108 |
| `topk` of a sum by instance | 27,000 | 7, 7 | 43, 57 |
| a join with build info, at commit 4676959 | 54,000 | 19, 20 | 78, 74 |
| `max by (job) (a / b)` | 54,000 | 31, 29 | 90, 115 |

As of commit 16b7abb, on four such cores, a join of 155,000 groups that the shards cannot do takes 2.0 s for an hour (`-bench GiantJoin`). While 24 replies of 32 MiB share a
simulated link of 2 Gbit/s, the slowest small call takes 18 to 24 ms (`go test ./internal/rpc -run - -bench AmongLarge -benchtime 1x`).

As of commit 2b05ac0, on one of those cores, gzip shrinks a panel of rates 2.9 times at 810 MB a second, and a Go client inflates it at 180
(`go test ./internal/api/pointzip -run - -bench Zip`).

### Several gateways

`tidemark-bench run --scale 0.01 --queries 4000 --seed 2 --warmup 150s --duration 90s`, with gateways in round robin, six nodes and no network delay.
One run each, shortly before commit 44eb4ae, on three cores of the same busy machine. Values are the groups times the steps that nodes evaluated for range queries, counted by a temporary log line.

| gateways | 1 | 4 | 9 |
|---|---|---|---|
| range queries that miss the cache; 9% are new to the cluster | 9% | 11% | 14% |
| values, millions | 3.0 | 3.2 | 3.2 |

At that commit, beside 20 wide queries that keep six cores busy, a round trip on loopback takes 0.3 ms at the 99th percentile (`go test ./internal/read/fan -run - -bench Beside`).

### Footprint

At a tenth of full load, logs are a fifth of the disk, and do not grow with history. Pages of files are 4.0 to 4.4 GB of the resident memory. The bulk load
takes anonymous memory to about 9 GB. This is commit 0cd65c3 on seeds 4 to 6, by the first command on this page with `--warmup 80s --duration 50s`.

### Feature by feature

The survey times 101 cases one at a time, with no summaries or result caches except for the viewers. Tidemark is
the quickest in 88, and the median case takes 0.19 of the better peer's time. None of its answers differed from Prometheus' engine.

```sh
taskset -c 25-29 bin/tidemark-bench survey --seed 71 --tidemark bin/tidemark \
  --vmstorage vmstorage --vminsert vminsert --vmselect vmselect --prometheus prometheus
```

Each system shared five cores with the benchmark, on a 32-core AMD EPYC virtual machine that others were using. These are single runs on the seed
that was used for tuning. Tidemark is commit 2c5b6a6. **The peers ran hours earlier, when the machine was busier**, so ratios under 1.5 mean little.
The size is 240,000 series, or 12,000 for 24 hours; small is a tenth of the series or of the history. Bold is a peer that wins, and "none" one that does not support the case.

| ms | Tidemark, small | Tidemark | VictoriaMetrics | Prometheus |
|---|---|---|---|---|
| remote write 1.0, 3.6 million samples | 394 | 1,696 | 7,201 | 10,236 |
| remote write 2.0, the same | 649 | 2,134 | none | 5,913 |
| OTLP, 1.9 million | 843 | 5,204 | 9,224 | 6,158 |
| 240,000 new series | 187 | 1,022 | **423** | 2,107 |
| a rollout of every pod | 235 | 1,604 | **640** | 3,868 |
| a 20-minute backlog, 7 million samples | 655 | 4,218 | 9,462 | 21,486 |
| the same, out of order | 757 | 6,541 | 6,996 | 28,574 |
| an hour of history, 216 million | 3,528 | 38,091 | 81,190 | **30,157** |
| restart | 1,544 | 2,306 | **1,197** | 11,146 |
| 100 viewers, a whole dashboard | 5.4 | 11 | timed out | timed out |
| one pod, an instant | 1.4 | 0.69 | **0.61** | 1.0 |
| `sum` of `rate` | 12 | 39 | 540 | 3,423 |
| `histogram_quantile` | 22 | 84 | 1,017 | 7,056 |
| `rate` of 7,700 series | 39 | 328 | 999 | 2,155 |
| `topk` | 13 | 39 | 2,711 | 3,556 |
| `sum` of `label_replace` | 11 | 41 | 739 | 2,965 |
| join with an info metric | 18 | 77 | 850 | 10,712 |
| join, `/ on group_left` | 26 | 149 | 785 | 12,809 |
| join, `and on` | 11 | 53 | 680 | 5,614 |
| subquery of each series | 6.1 | 28 | 251 | 1,198 |
| native histograms, a quantile | 21 | 168 | none | 793 |
| regex on two labels | 1.7 | 12 | 173 | 437 |
| regex on names, one host | 2.3 | 4.9 | **3.4** | 5.0 |
| no name, one pod | 2.8 | 5.4 | **4.9** | 5.9 |
| no name, all series | 7.9 | 82 | 3,248 | 3,294 |
| a bare range selector | 17 | 166 | 171 | 359 |
| a window parameter that follows a metric | 46 | 632 | **108** | **478** |
| all label names | 2.7 | 3.2 | **1.2** | **0.66** |
| all metric names | 4.3 | 11 | 13 | **2.4** |
| all values of `pod` | 2.2 | 6.1 | **3.6** | **1.2** |
| label values of a metric and job | 0.43 | 0.68 | 1.2 | 4.0 |
| series of a pod | 3.2 | 4.3 | **2.6** | **1.7** |
| series of a metric | 7.5 | 88 | 146 | 101 |
| 24 hours, `histogram_quantile` | 22 | 83 | 776 | 6,508 |
| 24 hours, one `increase` | 15 | 38 | 883 | 3,604 |

- **Peers win on look-ups over all metrics**, by 2 to 8 ms, because we ask all 1,024 shards. Selectors with no name that find little pay the same.
- **VictoriaMetrics wins on new series and rollouts.** It acknowledges before it has indexed or stored them. It also restarts sooner.
- **Prometheus loads history 1.2 to 1.3 times as fast**, with one copy to our three.
- **A window parameter that changes at most steps** is evaluated by the gateway from raw samples, 5.9 times slower than by VictoriaMetrics.
- Ten times the size took clearly more than ten times as long in four cases: 14 times for that parameter, 12 for the series of a metric, and 11
  for loading an hour and a day. Peak memory grew 2 to 3.7 times.
- Not measured: series that have retired, which takes 10 to 15 minutes.

### Adapting

Unless a commit is named, these were measured at or shortly before c3565a1. They are single runs of `tidemark up --memory 24GiB` (three nodes, one gateway) on 12 cores of a shared 32-core AMD EPYC, with
`tidemark-bench` on four others, at `--scale 0.02`: 240,000 series. No checked answer differed from Prometheus'.

#### A miss storm

`tidemark-bench storm --seed 64 --queries 3000 --calm 40s --warmup 90s` adds 10,000 queries a second for two minutes. This is the code of
6001c48 on an otherwise idle machine: the cluster on 24 cores, and the benchmark on eight.

| | texts that repeat | `--never-repeat` |
|---|---|---|
| summaries served 95% after | 3 s, and 100% after the first minute | never, as expected |
| refused | 1.2% | 57% |
| established dashboards' p99, before and during | 13 and 15 ms | 12 and 12 ms |
| their failures | 0 of 4,476 | 0 of 4,476 |
| the cluster's cores | 4.5 | 6.3 |
| controller | 0.024 cores, 6 kB a second | 0.026 cores, 18 kB a second |
| plan versions a minute | 5.0 | 5.0 |
| summaries removed and added again | 0 | 0 |
| five quiet panels, from the third miss to a summary answer | 3 to 11 s | 3 to 12 s |
| write acknowledgement, p99 | 183 ms | 183 ms |

A storm needs spare cores. On 12 shared ones, at c3565a1, the repeating storm took the established p99 from 21 to 235 ms.

#### A new panel

`tidemark-bench adapt --queries 40000 --warmup 0s --quiet 10` times ten one-hour panels while all 2,000 dashboards start cold.
From the third miss to coverage took 6 to 12 s, most of it the wait for the next plan version. The first summary answer came
within the same second.

#### The budget

Summaries take more room with more series and with more dashboards. A hundred wide ones can hold two thirds of it.

| series | queries a minute | summaries | their memory | budget |
|---|---|---|---|---|
| 600,000 | 10,000, after 5 minutes | 2,928 | 2.7 GB | 12.2 GB, the default on a machine of 126 GiB |
| 120,000 | 40,000, after 3 minutes (commit 6912ed1) | 5,665 | 2.2 GB | 7.7 GB, from `--memory 48GiB` |
| 240,000 | 40,000, after 2.5 minutes | 2,973 | 4.8 GB | 3.9 GB, from `--memory 24GiB`: full |

With `--memory 1GiB` and 24,000 series, two fleets of 50 panels took turns of three minutes, for 32 minutes, at a budget that held
five of them. The plan had 25 versions. It evicted three of the fleets' summaries, and added none of those again.

#### A plan of 50,000 summaries

50,000 one-hour panels, each on one pod, were asked three times at `--scale 0.004`, on 16 cores that other programs were using too.

| | |
|---|---|
| versions that added them | 3, the largest with 35,174 summaries |
| controller | 0.17 cores in its busiest 10 s, and 0.03 afterwards; 220 MB |
| a node's resident memory | from 0.4 GB to 1.2 GB; the plan reports 0.68 GB for all three |
| `/api/v1/plan` | 0.8 s and 22 MB; 0.2 s with `limit=20` |
| asked a fourth time | answered from summaries |

## Separate machines

Full load is 12 million series, 3 million samples a second and 40,000 queries a minute from 2,000 changing dashboards, as
the benchmark plays it. Every figure here is one run on separate machines, with the secret and tokens on.

The machines were virtual, with 4 GiB a core. Their traffic ran through user-space tunnels on their own cores, with a round
trip of at least 2 ms, and their processors may differ in speed by a factor of two. Three controllers had two cores each, and gateways and load
generators eight. Clients took turns between the gateways.

### Full load on 400 nodes

Commit 6001c48, with an hour of history, four gateways, and 100 machines of two cores with four nodes each.
`scripts/fleet` started them with `--memory 1850MiB`. Four machines each ran:

```sh
tidemark-bench run --scale 1 --seed 29 --url "$GATEWAYS" --part $I/4 --start $T0 --duration 0 --json history.json
tidemark-bench run --scale 1 --seed 29 --url "$GATEWAYS" --part $I/4 --start $T1 --resume history.json --warmup 4m --duration 24m --json part$I.json
```

The last four minutes were a rolling restart. Rows marked * include them.

| over 20 minutes | measured | target |
|---|---|---|
| panel p50 | 22 ms | |
| panel p99 | **178 ms**; 131 to 265 by the minute | 100 ms: **missed** |
| whole dashboard p99, and first load p99 * | 477 ms, 1.8 s | |
| ad hoc p99 | 501 ms | 1 s |
| panels from summaries | 94% | 90% |
| failed queries | **1 of 641,247 panels, and 4 ad hoc** | none: **missed** |
| failed writes *, and the writes' p99 | 0 of 2,438,091; 1.1 s | none |
| cores | 55: nodes 48.2, gateways 7.0, controllers 0.2 | 64 |
| checked answers that differ from Prometheus' engine * | 0 of 168 | none |

- **3.5% of panels took over 100 ms.** A fifth of those were fleet-wide, and at least two fifths were of one service. By scope, the p99 is 95 ms for a host, 116 for a pod,
  219 for a service and 611 for all pods.
- **All five failures were an exact `quantile by`** over an hour of nearly all series of the largest counter. The client gave up after 30 s.
- The members' machines were busy for 86 cores in all, of which the tunnels took 11. Seen from outside, the median machine was 49% busy at both of two readings.
- On the nodes of twelve machines, summary upkeep took 29% of the CPU, exact reads 18%, the log and applying it 10%, and summary reads 9%.

### Failures at that size

**A rolling restart** followed in the same run. Each machine stopped its nodes as soon as the one before was back and `tidemark status` passed.
Ten machines restarted in the four minutes, since a stop waited up to 44 s for its peers' summaries, so all 100 would take about 35 minutes.
None of 128,264 panels failed, their p99 was 171 ms, and 95% came from summaries.

The other failures were run at commit 2236416 under the same load, with the 400 nodes on 54 machines of two to eight cores.

**A miss storm** of 10,000 queries a second ran for 90 s (`tidemark-bench storm`). Summaries served 95% of it after 14 s, and 12% was refused. The p99 of
dashboards that were already open went from 93 to 150 ms before to 137 to 160 ms during, by load generator. The plan had six versions a minute, and added nothing
twice. **Young summaries:** eight new one-hour panels were asked every second from their first miss, and every answer was checked. Each had its summary
3 to 9 s after its third miss. None of that run's 180 checked answers differed.

| one run of 11 minutes | panel p99 before, during, after, ms | failed panels during | longest write |
|---|---|---|---|
| a machine with 4 nodes is destroyed | 98, 117, 102 | 9 of 15,907 | 3.8 s |
| **a half push**: the leader dies once 230 nodes have a version | 102, 91, 99 | 6 of 10,628 | 0.6 s |
| a machine with 17 nodes loses power for 30 s | 99, 123, 127 | 12 of 21,357 | 3.6 s |
| a machine with 8 nodes and a controller are cut off for 25 s | 127, 132, 128 | 9 of 15,978 | 3.7 s |

- On that commit three of the widest panels failed every 10 s with no fault. No fault here added to that rate.
- The next controller had finished the push 2 s after the death.
- No write failed, and none of 152 checked answers differed. A second, independent client recorded 3.2 million acknowledged samples and 88,340 answers
  through these faults and a rolling restart. It found no lost sample, wrong answer or falling plan version, and none of its queries failed.

### 1,000 nodes

Commit 2c5b6a6 on 250 machines with four nodes each, by `tidemark-bench epochs`. 100 machines had two cores, and 150 had one.
The middle column is commit aa613c8 on 54 machines.

| | idle, an empty plan | idle, 40,000 summaries | overloaded, 3,268 summaries | target |
|---|---|---|---|---|
| a version in use on every node, the worst of 3, 3 and 1 | 0.20 s | 0.24 s | 1.5 s | 2 s |
| the leading controller's cores, and resident MB | 0.21, 430 | 0.23, 610 | 0.22, 464 | 1 core |
| from a power cut of the leader to the next one's first version | | 2.9 s | 2.8 s | 5 s |
| an idle node's share of a core: median, most | 0.35%, 0.7% | 0.5%, 0.7% | | 1% |
| its resident MB: median, most | 34, 36 | 49, **74** | | 50 |
| a start of everything | cold: whole when first asked, after 16 s; 1 election, no member marked down | after `kill -9`: under 20 s, no member marked down | | no storm |
| connections that a node dialled in it: median, most | 10, 15 | 15, 31 | | |

The leader also changed once with no fault, while that cluster was loading or overloaded. The cause is unknown.

### By size

| nodes | commit | series, millions | queries a minute | machines and cores for nodes | panel p50 / p99, ms | ad hoc p99, ms | cores used |
|---|---|---|---|---|---|---|---|
| 25 | f8f8c83 | 0.75 | 2,500 | 6, 12 | 13 / 42 | 76 | 1.8 |
| 100 | 17ea891 | 3 | 10,000 | 25, 50 | 16 / 69 | 128 | 7.8 |
| 400 | 6001c48 | 12 | 40,000 | 100, 200 | above | | |
| 1,000 | 2c5b6a6 | 30 | 40,000 | 250, 350 | 299 / failed | 29,921 | 188 |

The first two were timed for two and for two and a half minutes, after two of warm-up.

**The last row is an overload**, although each node had only two fifths of the others' queries. It is 50 s, from 50 s after a cold start, with 11 minutes of history. The nodes took
7.5 million samples a second, but the writes' p99 was 42 s, falling to 34 s, and 3.8% of panels failed. A stray load generator had written older samples, which
[spoiled the check](scale.md#1000-nodes-on-250-machines) of 11 of its 40 answers. The other 29 agreed. A warm cluster of that size has not been measured.

Cores grow faster than the load. A fleet-wide dashboard reads all series of its metrics, and there are more of both. That work also stays on a
metric's 24 or 48 shards, however many nodes there are.

#### More queries

The 100 nodes, at commit be7bcbb with two gateways and half an hour of history, ran `tidemark-bench run --scale 0.25 --seed 27 --ramp 4 --ramp-settle 60s`.
Each rate is timed for 20 or 30 s, and the p99 is over all queries.

| queries a minute | 10,000 | 40,000 | 56,569 | 67,272 | 80,000 |
|---|---|---|---|---|---|
| p99, ms | 64 | 137 | 139 | 226 | failed |
| failed | 0 | 0 | 0 | 1 | 324 |

**The limit is the nodes' exact reads**, for new dashboards and ad hoc queries, so more gateways would not raise it. Every refusal came from a node. On the way to 80,000, exact
reads were 42% of the nodes' CPU, and a gateway used 2.2 of its 8 cores. None of 116 checked answers differed.

#### From 3 nodes to 30 and back

Commit be7bcbb, with a node on each machine, 360,000 series and 1,200 queries a minute. 27 nodes joined together, and the shards had settled after about a minute.
Decommissioning all 27 at once took 51 s, in which the panel p99 rose from 21 ms to 123 ms. The timed part began halfway through the growth. In it no query or write failed, the longest write took
0.5 s, and none of the run's 196 checked answers differed.

### Sizing

These come from the runs above and from a tenth of full load on one machine. Sizes between them are interpolated, and nothing
above 12 million series has worked yet.

| | for a million series, scraped every 4 s | at full load |
|---|---|---|
| nodes' cores in use | 1 on three nodes, 2 on 25 and on 100, 4 on 400 | 48 |
| nodes' cores to provide | four times that: a cold start and wide queries need them | 200 held; 116 did not, on an earlier build |
| nodes' resident memory, mapped files included | 8 GB on three nodes, 14 on 25 and on 100, 22 on 400 | 260 GB |
| disk, three copies | 5.1 GB an hour of retention, at 1.9 bytes a sample and copy | 62 GB an hour (calculated) |
| gateways | 0.6 cores | four, each with 1.8 cores in use and 10 to 14 GB at its peak |
| controllers | | three, with a core and 1 GB each, on machines without nodes |

- Give a node about 2 GiB of `--memory` for 100,000 series, copies included. With less, the nodes of the largest metrics drop their widest summaries.
- Fewer, larger nodes cost less than many small ones.
- More gateways add little work for the nodes, since they share their cached results.

## Recovery times

These were measured on 13 separate virtual machines with one core and 4 GiB each: three controllers, three gateways and seven nodes of about 100,000 series.
The load was `tidemark-bench run --scale 0.017 --queries 2400 --history 10m`, and a [recording client](separate-machines.md#method) that sent 135 queries
a second, whose figures these are. A cell gives one run at commit 6001c48 and one at 2c5b6a6; a single figure is from the first. The machines' speeds vary.

| | failed queries | panel p99, ms | panels from summaries | longest write | until whole again |
|---|---|---|---|---|---|
| **target for a kill or a pause** | 0 | 3 times normal | 5 points less | 5 s | 15 s |
| no fault, the minute before | 0, 0 | 65, 75 | 98%, 99% | 0.5, 0.5 s | |
| a node is killed for 45 s | 0, 0 | 115, 101 | 99%, 100% | 3.3, 3.5 s | 5.1, 3.9 s after its start |
| a node is paused for 45 s | 0, 0 | 71, 91 | 99%, 100% | 3.4, 3.4 s | |
| a node is killed and started at once | 0, 0 | 102, 77 | 100%, 100% | 3.4, 3.1 s | 5.0, 3.6 s |
| a node is cut off, both ways or one, for 15 s | 0, 0 | 44, 73 | 100%, 98% | 3.5, 3.4 s | |
| a node's machine is destroyed | 0, 0 | 128, 121 | 100%, 99% | 3.4, 3.4 s | |
| a node starts on an old disk | 0 | 94 | 100% | 3.6 s | 4.7 s |
| a node starts on an empty disk | 0 | 112 | 100% | 2.0 s | 11 s |
| a node's disk is full for 30 s | 0 | 79 | 99% | 0.8 s | |
| a node's disk does 20 operations a second | 0, 0 | 100, 48 | 100%, 98% | 3.4, 2.2 s | |
| a node's link loses 10% and adds 100 ms | 0, 0 | 275, 212 | 100%, 99% | 1.8, 1.6 s | |
| a node's or the leader's clock jumps by days | 0 | 87 | 100% | 0.5 s | |
| a gateway's clock jumps by days | 0 | 93 | 83% | 0.5 s | |
| no controller for ten minutes | 0 | 85 | 100% | 0.7 s | |
| all 13 restart in turn | only at a stopped gateway | | | 1.2, 0.7 s | about 90, 70 s |
| all 13 lose power for 4 s | only while the gateways are down | | | 18, 17 s | 16, 11 s after the start |

The rows for a kill or a pause cover a minute, or 40 s for the first run's quick restart. The share leaves out panels that are new, which stay on the exact path while there is no controller.
A write that is in flight at a gateway that loses power waits until the sender notices, which took 15 s.

Adding and decommissioning were timed on one shared 32-core machine at commit 67110ae, with six such nodes, by chaos with
`--scale 0.017 --queries 2400`. On two seeds no query failed, adding a node took 9 and 17 s, and decommissioning one 11 and 10 s.

**These times need a disk that answers.** A chaos run at commit 246a345, on two cores and a disk that other work stalled for up to a minute, kept
every promise and failed no query. But a write took 6 s with no fault, writes took 12 to 21 s around a kill or a pause, and the node was whole after 53 to 72 s.
With that disk quiet and 60,000 series, writes took 3.1 to 3.3 s and the node was whole after 0.9 s. With 100 ms added to every fsync, 1,024 shards and
`--scale 0`, the cluster is whole 2.4 s after a restart and 33 s after a node is added. With 400 ms, adding takes 80 s and replacing the leading controller 20 s.

## Half push

| version | nodes that had it after 20 s | answers meanwhile, all whole | from the restart until all 400 had it |
|---|---|---|---|
| adds | 230 | 168 | 9.2 s |
| deletes | 230 | 132 | 3.8 s |

One run with the defaults, on 16 busy cores of a shared x86-64 virtual machine. The times include reading 400 nodes' metrics.

## The generator's cost

| nanoseconds of one core for a sample, compression included | remote write 1.0 | 2.0 |
|---|---|---|
| history | 34 | 38 |
| live | 290 | 510 |

Measured with `taskset -c 0 go test ./internal/bench/feed -run - -bench Feed` on a shared 32-core x86-64 virtual machine.

## Backup, restore and import

Three runs each, on `tidemark up` with three nodes, filled by `tidemark-bench run --scale 0.003 --history 2h`: 65 million samples of
52,000 series. The cluster and the command shared 16 AMD EPYC cores with other work, at a load of 65 to 155, so the times vary widely.

| | time | samples a second | the command's CPU time |
|---|---|---|---|
| `backup` | 5.6 to 7.1 s | 9 to 11 million | 5 s |
| `restore` into an empty cluster | 13 to 43 s | 1.5 to 5 million | 8 to 9 s |
| `import` of the same samples as one block | 6 to 31 s | 2 to 10 million | 11 to 13 s |

The backup took 113 MiB, or 1.8 bytes a sample with labels. The Prometheus block took 238 MiB. One gateway reads four pages at a time,
and a load keeps eight writes in flight, so a larger cluster does not make one command much faster.

## Replication

Three nodes in one process, on loopback and one disk, with 1,024 shards unless said. They had 8 cores of a shared AMD EPYC virtual machine.

| | | `go test ./internal/write/host -run - -bench` |
|---|---|---|
| first write to a new cluster, with an in-process controller | under 0.1 s | `Recovery -benchtime 1x` |
| writes resume after a kill | 3.1 to 3.2 s | the same, with 102,400 series and 5 minutes of samples |
| a killed node is back in every view | 0.5 s after its start | the same |
| an empty disk is rebuilt | 0.7 s | the same |
| an idle node with 3 shards, and with 1,024 | 0.2% and 0.4% of a core | `Idle -benchtime 5x` |
| samples a second at 25 to an entry, and the log's peak | 4.7 million, 590 MiB | `'Write/.*=25$' -benchtime 1500x` |
| the same at 250 to an entry | 6.9 million, 1,266 MiB | `Write/.*=250 -benchtime 300x` |

`go test ./internal/write/sim` runs the protocol under simulated faults, and `-run Random -seeds N` runs more of them.

## The store

From `go test -run xxx -bench . ./internal/store/...`, as the range of three runs on a 32-core AMD EPYC virtual machine that was shared
with other work. Series have a sample every 4 s, and are too many for the caches except in the row for decoding.

| operation | cost |
|---|---|
| write, in entries of 600 and of 75 samples | 55 to 73 ns and 81 to 108 ns a sample |
| write before a series' newest sample, or resend | 200 to 320 ns a sample |
| checkpoint | 86 to 101 ns a sample |
| live heap, half way between checkpoints, with 152 bytes of labels | 479 bytes a series |
| decode a block, by kind of series | 2.3 to 5.7 ns a sample |
| load a series' last minute, from memory | 300 to 410 ns |
| load its last hour, from five files and memory | 5.7 to 7.0 µs |
| select 1 or 51 of 15,000 live series by one label | 0.2 to 1.4 µs |
| the same among retired series | 0.4 to 0.6 ms |

Bytes a sample in blocks, headers included, when a quarter of the scrapes are up to 31 ms late:

| constant | counter that seldom moves | busy counter | gauge with two decimals | sum of hundredths | float with 52 bits of noise |
|---|---|---|---|---|---|
| 0.45 | 0.59 | 1.30 | 1.73 | 2.04 | 7.14 |

Those are for a series with times of its own. The series of one scrape in a file share theirs, which saves the others about 0.4.
The benchmark's mix takes 2.2 bytes a sample in a checkpoint's file, and 1.55 once a file holds 600 samples of each series.

Under churn, heap and files stay level once retention is reached. With a quarter of its 1,200 series replaced each hour and 15 days
kept, a shard has 17 to 21 files (`-bench WeeksOfChurn`).

## Reads on a node

From `go test -run - -bench . ./internal/plan/summary ./internal/read/serve`, the second with `-cpu 8`, one run each on a
shared 32-core AMD EPYC. The summaries are one hour of `sum(rate(m[1m]))` at 15 s, over samples 4 s apart, with 1% of series
three minutes late.

| One shard of 10,000 series, one core | Summary | Scan |
|---|---|---|
| All series, 240 steps, sealed | 93 µs | 79 ms |
| All series, last 2 steps, sealed | 38 µs | 6.5 ms |
| 3 of 10,000 groups, 240 steps | 13 µs | 27 µs |
| 3 of 10,000 groups, last 2 steps | 2.3 µs | 3.6 µs |

| An instant over 48,000 series with cold caches, ns a series | Summary | Its upkeep, read every 20 s | Scan |
|---|---|---|---|
| a selector | 101 | 37 | 431 |
| `rate` over 1 m | 556 | 35 | 753 |
| `rate` over 5 m | 777 | 658 | 1,824 |
| `increase` over 1 h | 1,033 | 1,222 | 4,585 |

| Other measures | |
|---|---|
| The last four minutes of that shard, read every second: mean read, and upkeep a minute | 0.19 ms, 29 ms |
| Warm-up of that shard, with one group / 10,000 groups | 114 ms and 0.9 MB / 354 ms and 23 MB |
| 50,000 summaries on 680 shards, 124,000 of a million pairs with series: warm-up on one core | 5.5 s |
| Their upkeep, and heap | 21 ms a second, 378 MB |
| A small exact read among 16 clients sending large ones, p50 and p99 | 0.24 ms, 0.59 ms |
| An exact read of 30,000 series and 241 steps, with 1 core and 8 | 329 ms, 82 ms |

These are one shard of each of the two hottest metrics at full load, with all that a real plan of 2,000 dashboards keeps of them. They are CPU
times, the median of three runs on that machine, of `go test -run - -bench HotShard -benchtime 1x ./internal/plan/summary -plan FILE`.
FILE is a saved answer of `/api/v1/plan` from `tidemark-bench run --scale 1 --seed 23`.

| | `http_request_duration_seconds_bucket` | `http_requests_total` |
|---|---|---|
| Live series, and members | 46,000, 883,000 | 58,000, 1,989,000 |
| Going live, all at once | 0.9 s | 1.7 s |
| Backfill of 70 minutes | 1.8 s | 2.2 s |
| Upkeep a minute, with each summary read every 30 s / unread | 0.8 s / 0.1 s | 2.4 s / 0.3 s |
| Those reads, a minute | 0.17 s | 1.1 s |
| Charged to the budget | 73 MB | 123 MB |

A scan is quicker when series share their timestamps, as those of one scrape do: it decodes the times and finds the windows once. These are
CPU times a series for `sum by (job, le)` over the benchmark's data, from two runs of `go test -run - -bench Fleet ./internal/read/scan`
while that machine was heavily loaded.

| | An hour at 15 s | An instant |
|---|---|---|
| `rate` of a histogram's buckets | 5.3 to 5.5 µs | 0.72 to 0.95 µs |
| Gauges | 5.0 to 6.5 µs | 0.55 to 0.61 µs |
