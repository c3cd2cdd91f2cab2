# The slowest 1% of panels

Cluster runs are `tidemark-bench run --scale 0.03 --queries 4000 --warmup 80s --duration 60s` against three nodes, with the
benchmark, on 8 cores of a shared machine. Each was made once. Others' changes to the scan and the collector landed between them,
and my own test runs disturbed the first two of seed 2, so they show a trend and not what each change earned. The p99 of 3,200
panels is one or two wide dashboards. No checked answer differed in the runs whose check I read; I did not read it for two runs of seed 2.

| seed 2, waits in ms | panel p50 | p90 | p99 | whole dashboard p99 | cores |
|---|---|---|---|---|---|
| before | 10.9 | 33.8 | 87 | 792 | 1.33 |
| early folding, idle upkeep, the cache kept, one costly miss | 7.5 | 20.8 | 44 | 150 | 1.07 |
| small reads first (and a collector that runs more often) | 6.2 | 13.9 | 37 | 142 | 1.21 |
| joins | 6.7 | 18.1 | 37 | 116 | 1.14 |
| the same with `GOMAXPROCS=4`, not kept | 5.7 | 14.1 | 37 | 126 | 1.12 |

| seed 1 | panel p50 | p90 | p99 | whole dashboard p99 | slowest panel | cores |
|---|---|---|---|---|---|---|
| before | 7.2 | 19.9 | 281 | 100 | 1,026 | 1.02 |
| all of the above, and eager long windows | 7.0 | 19.5 | 89 | 110 | 910 | 1.09 |
| new summaries start eager | 5.9 | 13.8 | 43 | 38 | 482 | 1.00 |

All of these runs were before placement by source.

## How I knew

Profiles said little: all summary reads together were 8% of the nodes' CPU. What helped was a throwaway log line for each query,
with its rounds, and each round's steps, series, samples and times. The slow ones came in bursts, one wide dashboard at a time.

## A step before its last word

A member's step was final only once its next sample had come, so for four or five seconds in fifteen a read evaluated most
members. A fleet dashboard then cost 400,000 evaluations a refresh.

I first meant to keep a provisional value for each member. But a read must evaluate again every member that has had a sample
since, and upkeep doubles. Instead, a scraped series says when its next sample will come. If that is after the step, the step is
folded now, under the rule that already covered ended series: an assumption that reads check, and whose failure dirties the step.

Checking it with a load would cost what the evaluation did. So the store keeps the gap before each series' newest sample, in
padding that it already had. If the newest time less the gap is the time that we knew, nothing came between. The head's own
interval would not do, since it skips histograms and restarts from zero.

One early sample dirties a whole group, so a member that breaks its beat is not trusted for ten minutes. A read may now repair one
step of all its members whatever their number, since that is what it used to evaluate.

| `BenchmarkFleetWideSum`, 1% late | mean read | upkeep a minute, read | not read |
|---|---|---|---|
| before | 1,357 µs | 30 ms | 13 ms |
| after | 193 µs | 29 ms | 5.6 ms |

With no late series, reads went from 883 to 166 µs and upkeep while read from 24 to 35 ms. The last column is the other change:
a part that nobody reads broadly is kept up every two minutes. That covers the second warm replica and summaries from which each
query picks a pod. A read of such a part evaluated nearly every member that it picked anyway.

I overlooked that a new summary has no reader either. A wide dashboard's first summary refresh then found every member behind, and
took up to 450 ms. A summary now counts as read for its first minute, and the same refresh took 100 ms.

## A burst starved its own small panels

A summary read of 894 series took 300 to 460 ms beside large ones, which fair sharing cannot explain. Each summary read took a
helper for every core, and each worker offered its core after every shard. So a small read that passed half a millisecond went to
the back of a line of over a hundred goroutines. An exact read also waited for helpers that were still queueing when its work was done.

Helpers of summary reads are now bounded for the node, queued helpers are sent away, and a read's share of the gate falls with the
work that it has left. In a wide first load, panels of about 1,000 series went from 70 to 110 ms to 35 to 50. The largest panel
is no faster.

Three nodes on one machine each think that they have all its cores. Giving each half changed the p99 by nothing, so I left that.
Warm-up's second quarter of the cores now also waits while summaries are read. I did not measure that in a storm.

## Fewer exact reads

- **The cache outlives the exact path.** A change of source discarded the entry, so each panel's first summary answer took two
  rounds, the second over the whole range. The tail's reply attests the whole range, and exact steps are as right as any.
  Such double rounds fell from 107 to 1 in a timed minute. An entry still goes with a sketch, or when the exact path takes over.
- **One costly miss is enough.** A wide dashboard's second and third loads were exact tails of 100 to 275 ms, since a tail
  visits every series. A live panel with Grafana's headers that read 500,000 samples now gets its summary at once. The p99 of exact
  tails fell from 119 to 24 ms. The price is ten minutes of summary for a dashboard that is opened once.

## Joins

The 300 ms joins that I was told of were mostly the starvation above. But the left side of `sum by (g) (x * on (pod) group_left
(version) info)` did bring the gateway every series, and gave its summary a group for each. Summing under the join is right only
if `info` is all ones (0 times infinity differs otherwise), `x` has no `version` label and no histograms. Only the data can say,
so the gateway checks the leaves' results, and splits again the plain way if they fail. In these runs the joined metrics had one or
two series to a pod, so I could measure no gain. It is there for metrics with dozens.

## Not built, or not kept

| idea | why not |
|---|---|
| One read for the p50, p90 and p99 panels | Repeats of a leaf within a second were 1 and 5% of exact work on two seeds, and sharing needs a wait. Real dashboards may repeat more. |
| Prefetching members before evaluating them | On 400,000 series, upkeep went from 1.2 to 1.8 s and an instant from 138 to 214 ms, in one run each. A one-minute window is one or two cache lines. |
| Lateness for each selector | The median tail is 22 steps where 3 would do. But narrow queries pay little for it, and wide ones do select the late source. |
| Fewer hedges | There were none in two runs, and one in a third. |

## Left

- On seed 2, first loads of wide dashboards are about half of the slowest 1%, and the largest panel of one is the slowest of all.
- An instant over 90,000 series takes 35 to 60 ms from its summary, at every refresh.
- `quantile by` with groups of 500 to 1,500 series takes 60 to 130 ms a refresh. Each node has too few values to make a sketch,
  so all of them travel. I think that the gateway's merge is most of it.
- Upkeep was 15% of the nodes' CPU on seed 2, and 28% on seed 1, where it is their largest read-side cost. Summaries of one metric each load the same samples.
