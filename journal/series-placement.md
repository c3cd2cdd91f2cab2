# Which shard holds a series

This decides what is on users' disks, so it was raced before the first release. [placement.md](placement.md) is about the
next step, shards to nodes. There were two races. The first chose placement by source, and
[the second](#the-second-race-spread-that-follows-size) chose today's sizes: 24 shards a metric, and 48 for a histogram's buckets.

## The problem

A metric picked 32 of 1,024 shards, and a hash of all other labels picked one of them. So a panel about one host asked 32
shards, and each summary had 32 parts, most with nearly all its groups.

## Options

- **Static spread** of 8, 32 or all 1,024 shards.
- **By source.** A metric's shards are a grid of bands × rows × columns: `job` picks the band, `instance` the row, and all
  labels the column. Columns are the defence against one huge source. A missing label leaves its choice to all labels, so
  data with neither is placed as before, and `instance=""` prunes nothing.
- **Spread that follows size.** Not built until the second race. Its row below is an estimate by simulation only.

All but the last can be run at `b117b4b`, with `--spread`, `--bands` and `--rows`. `4e852dc` removed the losers.

## Real clusters

`scripts/lanes.sh` at `b117b4b` ran six clusters side by side on a 32-core AMD EPYC virtual machine with nothing else on it.
Each had five cores, shared with its benchmark: `--scale 0.02 --queries 4000 --history 30m --warmup 110s --duration 60s`.
Each line is one run of about 3,200 panels. Waits are p50 / p99 in ms. Shards and frames are per read of a leaf, warm-up
included. A frame goes to one node, but can carry several leaves, and look-ups' frames count too. No request failed, and none
of the 74 to 95 answers checked in each run differed from Prometheus'.

| nodes, seed | layout | panel | ad hoc | cores | resident GB | shards | frames |
|---|---|---|---|---|---|---|---|
| 3, 1 | static 8 | 4.9 / 92 | 3.2 / 66 | 0.60 | 4.4 | 8 | 1.6 |
| | static 32 | 5.7 / 93 | 3.5 / 57 | 0.64 | 4.8 | 32 | 1.7 |
| | static, all | 22.5 / 323 | 7.9 / 166 | 1.52 | 5.2 | 1,024 | 1.7 |
| | **2 × 4 × 4** | 5.6 / 120 | 3.4 / 87 | 0.64 | 5.1 | 21 | 1.6 |
| | 4 × 4 × 2 | 5.1 / 89 | 3.3 / 47 | 0.63 | 5.2 | 17 | 1.6 |
| | 4 × 8 × 4 | 6.5 / 108 | 3.5 / 59 | 0.67 | 5.7 | 69 | 1.7 |
| 24, 1 | static 8 | 9.8 / 113 | 3.4 / 71 | 0.98 | 5.9 | 8 | 7.3 |
| | static 32 | 13.0 / 153 | 4.4 / 126 | 1.08 | 6.2 | 32 | 11.3 |
| | static, all | 32.8 / 391 | 7.5 / 213 | 1.68 | 6.3 | 1,024 | 13.3 |
| | **2 × 4 × 4** | 10.0 / 112 | 3.9 / 75 | 1.07 | 6.8 | 21 | 7.7 |
| | 4 × 4 × 2 | 8.8 / 176 | 3.4 / 93 | 0.95 | 6.0 | 17 | 6.3 |
| | 4 × 8 × 4 | 11.2 / 143 | 3.8 / 88 | 1.08 | 6.8 | 69 | 7.2 |
| 24, 2 | static 8 | 16.0 / 132 | 5.1 / 99 | 1.29 | 6.3 | 8 | 7.5 |
| | static 32 | 22.0 / 262 | 7.0 / 132 | 1.47 | 6.5 | 32 | 11.9 |
| | static, all | 63.3 / 419 | 11.5 / 368 | 2.19 | 6.7 | 1,024 | 13.7 |
| | **2 × 4 × 4** | 17.4 / 195 | 5.3 / 104 | 1.35 | 6.5 | 22 | 8.4 |
| | 4 × 4 × 2 | 16.5 / 180 | 4.8 / 96 | 1.29 | 6.5 | 18 | 7.0 |
| | 4 × 8 × 4 | 19.2 / 217 | 5.3 / 129 | 1.43 | 6.9 | 73 | 7.8 |

A p99 here rests on about 30 panels, which is one or two dashboard loads, so trust the medians and the counts. In the last
six runs the virtual CPUs also waited 569 s for the host, against 14 and 63 s in the others.

On three nodes only "all" is clearly different. I expected smaller summaries to show in memory, and they did not.

4 × 8 × 4 sends fewer frames than static 32 although it asks twice the shards. My explanation, not tested: a band's shards
are equal modulo the number of bands, and a new cluster of 24 nodes deals shards to its eight teams in turn, so a band falls
on a few teams. That would flatter every grid at 24 nodes. At hundreds of nodes, the count of shards is the better guide.

## Balance, by simulation

`go test ./internal/cluster/assign -run BalanceOfLayouts -layouts -v` at `c83113a` places the benchmark's 12 million series
with the real function, and lets the real assignment settle. The figures are the busiest node's series over the mean, in the
worst of three seeds. *Huge* adds one source with a million series in 40 metrics, the largest 234,000. *Bare* has no `job` or
`instance`. *One job* gives every series the same `job`.

| layout | 400 nodes: usual | huge | bare | one job | 1,000 nodes: usual | huge | bare | one job |
|---|---|---|---|---|---|---|---|---|
| static 8 | 3.5 | 3.3 | 3.5 | 3.5 | 8.8 | 8.1 | 8.8 | 8.8 |
| static 32 | 1.08 | 1.08 | 1.08 | 1.08 | 2.5 | 2.4 | 2.5 | 2.5 |
| static 64 | 1.08 | 1.08 | 1.08 | 1.08 | 1.7 | 1.6 | 1.7 | 1.7 |
| static, all | 1.05 | 1.05 | 1.05 | 1.05 | 1.3 | 1.3 | 1.3 | 1.3 |
| **2 × 4 × 4** | 1.10 | 1.08 | 1.08 | 2.0 | 2.8 | 2.6 | 2.5 | 4.9 |
| 4 × 4 × 2 | 1.15 | 1.21 | 1.08 | 3.2 | 2.9 | 3.0 | 2.5 | 8.0 |
| 2 × 4 × 8 | 1.08 | 1.08 | 1.08 | 1.19 | 1.7 | 1.6 | 1.7 | 3.0 |
| 4 × 8 × 4 | 1.08 | 1.08 | 1.08 | 1.22 | 1.3 | 1.9 | 1.4 | 3.1 |
| follows size (estimate) | 1.08 | 1.08 | 1.08 | 1.08 | 1.3 | 1.2 | 1.3 | 1.3 |

I had feared the huge source. The worse case is one job for everything, which I thought of only after the first simulation.

The estimate fills tiers of 1, 4, 16, 64 and 256 shards with 4,000 series a shard, and ignores churn. The mean metric is on
3 shards, but the mean series belongs to a metric on about 145, and dashboards favour large metrics. It alone balances 1,000
nodes without asking every shard, and it would need pruning by source as well.

## The choice

2 × 4 × 4. On 24 nodes it cut the median panel's wait by a fifth and the frames by three tenths on both seeds, and on three
nodes it changed nothing that I can tell from noise. 4 × 4 × 2 and static 8 were a little faster, but can put over three times
the mean on one of 400 nodes, and a layout cannot be changed later. 4 × 8 × 4 balances better, and asks 128 shards for any
query without a `job` or `instance`.

The price is twice the mean on one of 400 nodes when one job has everything. `--spread 64` cures that. No layout with 32
shards a metric suits 1,000 nodes.

The same commit leaves `le` out of the hash, so that a scan decodes a histogram's timestamps once. That was not part of the race.

## What pruning could have broken

Shared rounds. A round has several unions and keeps one list of log positions, matched to shards by index. With pruning, two
unions could ask different shards, and a cached answer could be checked against another shard's position. A shared round
now asks all of its metric's shards. `TestLateSamplesShowWhenQueriesAskFewerShardsThanTheirSummary` covers it.

The rest needed no change. A cache entry is keyed by its text, which fixes its shards. Nodes keep a summary on all shards of
its metric, so a narrower query finds it wherever it asks. Look-ups and raw reads take their shards from the same
`ShardsFor`, and a property test checks that it omits no matching series. The planner's first guess at a summary's size still
assumes 32 parts, which errs on the high side.

## The second race: spread that follows size

With 32 shards for every metric, a tiny one costs 32 reads, and the largest leaves the busiest of 1,000 nodes at 2.7 times
the mean. The estimate above promised to cure both. `dd64785` builds it (`--quota`), along with static grids that depend on
the name (`--grids`). `97e351d` removes both settings.

### What was built

A metric has tiers of 1, 4, 16 and 64 shards, as grids of 1 × 1 × 1, 2 × 2 × 1, 4 × 4 × 1 and 2 × 8 × 4, so `job` and `instance`
still prune. A gateway offers a series to one shard of each tier in turn. The shard takes it if it knows it or is still open
to the metric. Otherwise the gateway sends the labels and samples again, to the next tier.

- **Whole series.** A shard closes for good, in its log, and the entry carries the quota. So racing or restarted gateways are
  passed on by the same shards. "Knows it" must mean live, or with a sample above the retention floor, since replicas
  differ in what compaction has deleted below it.
- **Churn.** The quota counts live series, so steady churn opens no further tier. But a closed shard empties and is still
  asked. A rollout counts old and new pods together for a quarter of an hour, and a tier never goes away.
- **Reads.** A gateway guesses a metric's last tier, and each shard's reply names the tier that it passes series to. If
  that was not asked, the read is repeated. Cache entries record the tier that their log positions belong to. Backups go by shard.
- **Summaries** had parts on all 85 shards, because a node cannot know which tiers are open. Making them lazily was not built.

It passed a property test in which tiers open under cache entries, summaries and shared rounds (40 seeds), and a test of real
processes with two racing gateways and a restart. It had lost before it was due for the other end-to-end tests and the fault
run, so it ran neither. One defect is known from reading: a node at its series limit counts series that it would only
pass on, and so would refuse them.

### Real clusters

Four clusters and their benchmarks shared three cores of a machine with eight other builds on it, through `scripts/lanes.sh`:
`--scale 0.004 --queries 1200 --history 10m --warmup 65s --duration 40s`. A quota of 64 is 16,000 scaled down, so it stands
for full load. 16,000 itself is what a user with these 48,000 series would see. *16, 64* is static: 2 × 4 × 2, and 4 × 4 × 4 for
names that end in `_bucket`. Each line is one run of 600 to 700 panels, so trust the counts and the cores, and not the waits.
No request failed, and none of the 78 to 104 answers checked in each run was wrong.

| nodes, seed, fleet | layout | shards | frames | cores | peak GB | disk MB | history load, s | panel p50 / p99, ms |
|---|---|---|---|---|---|---|---|---|
| 3, 1 | 32 | 22.1 | 1.6 | 0.21 | 0.7 | 237 | 3 | 13 / 63 |
| | 16, 64 | 15.9 | 1.6 | 0.21 | 0.8 | 234 | 5 | 15 / 71 |
| | quota 64 | 20.1 | 1.4 | 0.20 | 0.9 | 463 | 9 | 13 / 36 |
| | quota 16,000 | 1.0 | 0.9 | 0.19 | 1.0 | 226 | 6 | 10 / 40 |
| 3, 2 | 32 | 21.4 | 1.6 | 0.22 | 1.0 | 237 | 2 | 8 / 51 |
| | 16, 64 | 13.6 | 1.6 | 0.20 | 0.8 | 233 | 4 | 8 / 56 |
| | quota 64 | 20.9 | 1.4 | 0.20 | 1.1 | 467 | 6 | 8 / 31 |
| | quota 16,000 | 1.0 | 0.9 | 0.18 | 0.7 | 226 | 5 | 6 / 36 |
| 24, 1 | 32 | 22.2 | 7.9 | 0.48 | 1.6 | 236 | 7 | 57 / 226 |
| | 16, 64 | 15.9 | 6.2 | 0.47 | 1.6 | 235 | 12 | 56 / 270 |
| | quota 64 | 19.9 | 5.0 | 0.47 | 1.7 | 480 | 21 | 46 / 135 |
| | quota 16,000 | 1.0 | 1.0 | 0.43 | 1.5 | 228 | 13 | 30 / 84 |
| 24, 2 | 32 | 21.3 | 7.9 | 0.54 | 1.6 | 237 | 11 | 49 / 147 |
| | 16, 64 | 13.6 | 5.8 | 0.53 | 1.6 | 234 | 12 | 27 / 126 |
| | quota 64 | 18.2 | 5.0 | 0.55 | 1.8 | 557 | 27 | 29 / 224 |
| | quota 16,000 | 1.0 | 1.0 | 0.47 | 1.6 | 227 | 14 | 12 / 65 |
| 24, 1, huge | 32 | 17.6 | 6.8 | 0.49 | 1.5 | 229 | 7 | 34 / 121 |
| | 16, 64 | 11.3 | 4.9 | 0.49 | 1.5 | 228 | 15 | 32 / 144 |
| | quota 64 | 15.5 | 4.2 | 0.49 | 2.2 | 565 | 26 | 26 / 136 |
| | quota 16,000 | 1.0 | 1.0 | 0.45 | 1.5 | 218 | 13 | 27 / 97 |
| 24, 2, bare | 32 | 32.0 | 11.9 | 0.62 | 1.7 | 242 | 9 | 70 / 224 |
| | 16, 64 | 21.9 | 9.2 | 0.57 | 1.8 | 243 | 18 | 47 / 224 |
| | quota 64 | 25.4 | 6.3 | 0.57 | 2.3 | 605 | 35 | 20 / 180 |
| | quota 16,000 | 1.0 | 1.0 | 0.47 | 1.6 | 229 | 18 | 38 / 171 |

The disk doubles because samples go into the log of every tier that passes them on, and these runs end before a checkpoint.
The clusters started two seconds apart, 32 first, which flatters its load time.

New series were timed by `go test ./e2e -run CostOfNewSeries -new-series 150000 -v` at `dd64785`: one metric that reaches the
last tier, on three nodes, twice each. The figures are CPU seconds of the whole cluster for one sample of each series.

| | new | known | after a gateway's restart | label sets sent |
|---|---|---|---|---|
| 32 | 2.5, 2.4 | 0.50, 0.55 | 1.2, 1.5 | 150,000 |
| tiers | 5.7, 5.6 | 0.54, 0.52 | 4.3, 4.4 | 573,000 |

All of a metric's series pass through its one first shard, for each gateway and each restart. At full load that is over two million.

### Full load, by simulation

`TestBalanceOfLayouts` now also replays a minute of the benchmark's queries against the settled map, after every pod has
been replaced once where there are tiers. *Frames* are the nodes that one query asks, of 400. *Part* is an estimate of the
series that a query selects on its fullest shard, in thousands, which is what an exact read waits for. *Held* is the busiest
node's series over the mean. Both fleet sizes have 12 million series. The first table is seed 1 of the usual fleet.

| layout (others, `_bucket`) | frames: mean | p99 | part: p99 | p99.9 | held: 400 | 1,000 |
|---|---|---|---|---|---|---|
| 32 | 20.6 | 56 | 7.9 | 40 | 1.08 | 2.7 |
| 16 | 10.6 | 30 | | | 2.1 | 5.2 |
| 64 | 38.6 | 98 | | | 1.08 | 1.6 |
| quota 1,000 | 40.5 | 119 | | | 1.08 | 1.7 |
| quota 4,000 | 23.0 | 83 | | | 1.08 | 1.8 |
| quota 16,000 | 14.4 | 82 | 13.0 | 21 | 1.13 | 2.0 |
| 16, 64 | 14.1 | 62 | 9.3 | 80 | 1.10 | 2.3 |
| 24, 64 | 19.7 | 63 | 5.1 | 54 | 1.05 | 1.8 |
| 32, 64 | 23.8 | 63 | 4.9 | 40 | 1.07 | 1.6 |
| **24, 48** | 18.1 | 47 | 6.4 | 54 | 1.08 | 2.1 |

| mean frames; held at 400 and 1,000 | 32 | quota 16,000 | 16, 64 | **24, 48** |
|---|---|---|---|---|
| usual, seed 2 | 19.1; 1.10, 2.8 | 14.0; 1.08, 1.7 | 12.6; 1.08, 2.5 | 16.6; 1.07, 2.1 |
| huge, seed 2 | 19.9; 1.09, 2.7 | 14.4; 1.08, 2.1 | 13.1; 1.33, 3.3 | 17.1; 1.08, 2.3 |
| bare, seed 1 | 31.6; 1.08, 2.5 | 19.4; 1.11, 1.9 | 23.1; 1.08, 2.6 | 27.7; 1.08, 2.0 |
| one job, seed 1 | 28.3; 2.0, 4.9 | 25.4; 1.16, 2.9 | 21.1; 1.7, 4.2 | 24.6; 1.5, 3.7 |

I had taken the estimate's quota of 4,000 for granted. It sends more frames than 32 shards do, because dashboards read the
large metrics, and even a query about one pod asks a shard in every tier.

### The choice

Tiers lost, although not everywhere. For a small user they are the best: one frame a query, and 8 to 24% fewer cores. They
balance one job best, and on 24 nodes they sent the fewest frames even with the quota scaled. But at 400 nodes they save no more frames than a narrower static grid. The widest queries ask half as many
nodes again, and the p99 part is two thirds larger, and the p99 is the figure that matters most. New series cost 2.3 times the
CPU, and a gateway's restart over three times. Each read path must also report tiers or be silently partial. While I worked,
a new path for label look-ups landed that merged cleanly and did not. That is no clear win, and this choice is permanent.

The name says in advance most of what tiers learn: the largest metrics are histograms' buckets. 16 and 64 saves the most frames,
but doubles the largest part and balances a huge source worse than before. **24 and 48** beats 32 in frames and in balance at
1,000 nodes in every fleet. Its price is that a large metric of another name has a third more series on each shard. So if
histograms are native, or named otherwise, it is only a narrower spread.

On 24 real nodes, with the settings above, 24 and 48 asked 19.7 and 17.8 shards in 7.5 and 7.3 frames on two seeds, against 22.2
and 21.1 in 7.9 and 7.6. No answer was wrong. Writes stalled for about a minute in all four clusters at once, and 75 requests failed in one of
those with 32. I suspect the shared disk and did not confirm it, so I report no waits or cores. The gain at 400 nodes is simulated only.

24 and 48 passed the end-to-end tests. Its one fault run (`chaos --scale 0 --calm 5s`, seed 1, at `4be9569`) **failed**, at the fifth of
44 faults, so the rest did not run. 190 s after `add-node`, shards were still moving, and the nodes' proposals to the controller kept
timing out. No answer was wrong and no query failed. The machine's tasks were waiting for its disk over half of the time.
To see whether the layout was the cause, I ran that fault alone on the builds before and after the change, side by side, as the
disk calmed down. They settled in 17 and 14 s. That points at the disk and does not prove it, since it leaves out the four earlier faults.

### Two wrong answers found on the way

The property test for tiers feeds series in late, on a gateway where every summary is hot. It failed twice, neither time because
of tiers, and stays as `TestEveryPathFindsSeriesThatArriveLate`.

- A shared round for a selector with no single metric name asked only the shards of the empty name (`e22de11`). The first race
  brought that in, in the very fix described under "What pruning could have broken".
- An instant summary of a window over a subquery used the running stats of the raw samples (`6fb43a2`). Two changes, each
  right alone, had landed minutes apart.
