# OTLP deltas

Deltas were refused. The aim: `rate` and `increase` give the true totals, as a function of the acknowledged points alone, and cumulative series pay nothing.

## Options

Only the last was built. The others fell on paper.

| design | verdict |
|---|---|
| running totals in a gateway, as Prometheus does | lost in a crash, and wrong with two gateways |
| running totals in the shard | a late point must rewrite every later sample. Nothing overwrites a sample today, and files, the bucket and moves rely on that |
| the same, with a reset wherever a point is missing | totals are right, but the samples and the extrapolation depend on the order. Writers that overlap cannot add up |
| a zero before each delta, so that each looks like a reset | no state, but `irate` is 0, and the extra samples upset the extrapolation by about a tenth in a window of four intervals |
| raw deltas, added up when the store reads them | a value depends on all earlier samples, so on retention and on the bucket, and a late point dirties all that follows |
| **raw deltas with a label, and four functions that know the label** | chosen. Each value depends only on its window, so summaries and caches need no new rule |

The price: for such series those functions are not Prometheus', a window that is no multiple of the interval wobbles, and remote read and federation give raw deltas.
A rate over a subquery is wrong, and has a warning. That takes [a look-up](#a-second-check), also over cumulative series.

## Wrong guesses

- **Eight fingerprints seemed enough.** Two writers with the same millisecond and value looked too rare to matter. In the first run under faults, four processes with one resource lost 94 of 14,700
  counts, since two of them were 12 s late. Now a series keeps ten minutes, and a point that cannot be told from a retry is reported, not acknowledged.
- The fingerprint was to be the label of a point whose time is taken. Writers that always collide would then make a series for each point, so the streams are numbered.
- A process that is set apart first got the zero at its start too. That counts again whatever it wrote before it was set apart.

## Real senders

Twelve processes with the Go SDK 1.47 flush a counter and both kinds of histogram at each whole second, for 75 s. Ten have no id, and share three resources. Six go through a collector 0.165.
Two nodes are killed and one is paused for 6 s. The collector's gateway is killed twice and paused for 12 s.

| run | totals that equal the senders' | exemplars of the counter |
|---|---|---|
| eight fingerprints | 20 of 24 | all 40,036 |
| ten minutes | 24 of 24 | all 39,995 |
| the same, with a timeout of 2 s, so that the collector retried 15 times | 24 of 24 | all 40,092 |

With `--otlp-zero-at-start`, an anchored `increase` of a cumulative SDK counter gave 483 of 483. Two like processes whose samples came with no zero gave 414 of 482 and 422 of 484.

## Beside the peers

Four clients send 30 rounds of counters by OTLP, and then ask five times for `sum(increase(x[10m]))`, with no summary or cache. Each system and its clients have four cores of a busy machine.
These are the ranges of three alternating runs. Tidemark and VictoriaMetrics keep three copies, and only Tidemark syncs before it replies. Prometheus has `otlp-deltatocumulative`.

| | write of 100 points, median ms | query of 100 series, ms | 3 million points, s | CPU for each, µs | query of 100,000 series, ms | its share of the true total |
|---|---|---|---|---|---|---|
| Tidemark before, cumulative | 1.7-2.5 | 1.1-2.4 | 5.5-6.8 | 3.7-4.0 | 5.2-5.5 | 0.996 |
| Tidemark, cumulative | 1.9-2.7 | 1.5-1.9 | 6.5-7.7 | 3.8-4.1 | 4.5-7.2 | 0.996 |
| Tidemark, deltas | 2.1-2.7 | 1.0-2.6 | 6.9-8.0 | 4.1-4.6 | 6.3-8.1 | 1 |
| Prometheus, cumulative | 0.6-0.7 | 1.5-2.5 | 3.3-4.3 | 3.3-3.7 | 359-471 | 0.996 |
| Prometheus, deltas | 0.8-1.0 | 1.9-2.7 | 5.3-7.0 | 5.9-7.2 | 368-508 | 0.996 |
| VictoriaMetrics, cumulative | 0.4-0.7 | 2.1-3.5 | 3.9-4.9 | 8.2-9.6 | 778-1,036 | 0.995 |
| VictoriaMetrics, deltas | 0.2-0.4 | 1.4-3.3 | 4.4-5.4 | 9.0-10.6 | 815-1,039 | 0.72 |

Cumulative writes took longer after the change, with about 5% more CPU. The ranges overlap, and the cause was not looked for.
`BenchmarkAdHoc`, which has no deltas, took 490, 498 and 476 µs a query before, and 554, 483 and 461 after.
Fingerprints take up to 1 KiB a series, which the series limit does not count. Deltas of native histograms were not timed: each step adds up its whole window.

## An independent check

A tester who wrote none of this read the code and ran the real programs. Reading found all seven faults. The random runs found none.

| fault | measured | now |
|---|---|---|
| The fingerprint lacked the resource, so equal points of two workers with one id passed for a retry. | 1 of 2 | It covers the resource. A retry that a second collector enriches differently counts twice, as it always did with no id. |
| It lacked an exponential histogram's buckets, so a list's points were numbered as copies, and a retry in other batches counted again. | 9 for 5 | It covers them. |
| A restore took a second sender's deltas in one series for another replica's scrapes. | 1,200 of 2,400 | Deltas are never set apart. |
| `irate` divided by the time since another sender's point. | 60,000 for 2 | It is `rate`, and so shows no spikes. The start is not stored, and SDKs skip idle intervals, so nothing finer is sure. |
| A `rate` of recorded raw deltas counted each once for every evaluation. | 4 for 1 | A warning, by the loaded rules. Failing the rule would have stopped one over a mixed metric. A rule that is deleted or runs elsewhere gives none. |
| If a scraped count's second point came first, the zero took its first point's time. | that point rejected | Only starts that a collector does not make up get a zero. |
| A zero could overtake the last export of the process before. | its whole count again | The warning of a second writer. No sample can be taken back. |

| run, each once | result |
|---|---|
| Six writers of sums and both histograms on three resources, shuffled and repeated through two gateways, in two tenants, beside cumulative series and a pair. Kills, a wiped node, a pause, three moves, a restart of all, a backfill and two restores. | 1,947 answers of 25 forms equal Prometheus' `sum_over_time` of what was sent, 1,193 of them from summaries. |
| The same, with 20 minutes of points shuffled at once. | One instance lacked 17 of 7,146 counts, and `partial_success` reported points. That is the limit of ten minutes. |
| Zeros up to 50 minutes back, under summaries and caches, with restarts. | 280 answers right. |

## A second check

Another helper read those fixes and the tests that they replaced, and tried further forms.

- **With `dedup=false`, nodes took deltas for running totals:** a rate of 0 for 1, with no warning. A stream's handle lacked the mark of its series. It has it now.
- The test of the overtaking zero had lost its check that the late sample is stored. It is back.
- `irate` of deltas now needs a window that is a multiple of the interval, as `rate` does. For a true 1 and a point each minute, `[90s]` gave 1.33 and `[15s]` gave 4.

The warning's look-up was a further round trip on every such panel and rule, and rules never show a warning. They now skip it, and a gateway remembers for a minute that a metric has no deltas.
`BenchmarkCheckForDeltas`, three alternating runs on a crowded machine:

| | µs before | µs after | calls | allocations |
|---|---|---|---|---|
| no check needed | 363, 351, 329 | 566, 291, 454 | 2 and 2 | 430 and 430 |
| a recorded metric | 581, 504, 701 | 506, 298, 468 | 3 and 2 | 740 and 437 |
| a subquery | 794, 666, 946 | 497, 400, 678 | 3 and 2 | 1,004 and 583 |

It is not free. Each gateway still looks once a minute for each such metric that it is asked for, and always for a selector with no plain name. The warning can be a minute late for a metric's first deltas.
A mark in the map or in a register would cost nothing, but a restore from the bucket and a controller's outage would each need a rule, and formats were closing. A mark in the nodes' replies would not cover recorded metrics.

## Every path

`TestFeaturesCrossedWithDeltas` has a form for each way of evaluating the four functions, and runs them in the random crossings against a reference. Sixty seeds gave no wrong value.
To test the test, eleven places that carry or read a series' mark were broken in turn. The default four seeds caught nine, and seed 9 a tenth. The check in `Runner.Eval` was not caught, since its usual caller has already chosen the twin.
On real programs, files of 0.3.0, two tenants together, rules, a backfill and a backtest were right too.

| fault | measured | now |
|---|---|---|
| On a gateway, a window of delta histograms that were not marked as gauges warned of resets. | right values, a false warning | The inner sum no longer sees the query's hook. |
| An alert that goes ahead of a recording rule has its window turned into a subquery, which takes deltas for totals. | 0 for 1 | The text is made before any series is seen, so it has both forms: the subquery for totals, and for deltas the stored samples plus the evaluations that are not stored. The rule's expression stands twice, so at most four such functions nest. Not inlining a `rate` at all would have made alerts on totals wait too. |
