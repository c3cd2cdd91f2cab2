# Which shard holds a series

This decides what is on users' disks, so it was raced before the first release. [placement.md](placement.md) is about the
next step, shards to nodes.

## The problem

A metric picked 32 of 1,024 shards, and a hash of all other labels picked one of them. So a panel about one host asked 32
shards, and each summary had 32 parts, most with nearly all its groups.

## Options

- **Static spread** of 8, 32 or all 1,024 shards.
- **By source.** A metric's shards are a grid of bands × rows × columns: `job` picks the band, `instance` the row, and all
  labels the column. Columns are the defence against one huge source. A missing label leaves its choice to all labels, so
  data with neither is placed as before, and `instance=""` prunes nothing.
- **Spread that follows size.** Not built, for lack of time. Its row below is an estimate by simulation only.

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
