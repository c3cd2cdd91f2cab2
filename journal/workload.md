# The benchmark's workload and its check

Every speed decision rests on this benchmark, so it has to be cheap enough to run beside the system, fair to the peers,
and able to tell a fast answer from a wrong one. All figures here come from a 32-core virtual machine shared with eight
other builds, at load averages from 4 to 50. They are single runs. Trust the orders of magnitude.

## Samples as a function

An hour at a tenth of full load is a billion samples, so the check cannot keep what was written. Each sample is instead a
constant-time function of the seed, the series and the scrape's number since 1970. The oracle is then Prometheus' engine
over a `storage.Queryable` that computes, machines share a run without talking, and a second run repeats samples
instead of conflicting with them.

A random walk would have been the natural counter, but it needs state. A counter here is
`floor(size × (work + noise))`, where work grows by 0.6 to 1.4 a scrape along a wave and the noise stays under 0.6. So it
never falls, and each increment is noisy. The increments lack the long bursts of real traffic.

The cheap way to make a classic histogram is a fixed share of one total for each bucket. Rounding then lets a lower
bucket grow faster than a higher one, which real histograms never do. So each bucket is a counter of its own, fed by five
bits of one hash, and a series sums those below it. That was reasoned, not raced.

| generator, one core, with snappy | remote write 1.0 | 2.0 |
|---|---|---|
| history | 34 ns a sample | 38 |
| live | 293 | 515 (a map look-up for each symbol) |

Against an HTTP server that discards everything, on six cores: the hour at a tenth (1.08 billion samples) took 9.8 s.
Full load (2.97 million samples a second and 40,000 queries a minute) took 2.8 cores and 355 MB. The send delay had a p99
of 71 ms there, so a full-load run needs quieter cores than these, or several parts. A tenth plus a storm of 10,000 queries
a second took 1.8 cores, with a send delay p99 of 2 ms.

An otherwise idle benchmark wakes about 1 ms late on this machine. That is in every wait, for every system.

## The live edge

The promise is about samples acknowledged before the query was sent. The options:

1. **Ignore the last minute.** Sound, and blind exactly where caches and summaries go wrong.
2. **Evaluate with and without the in-flight samples, and accept anything between.** Unsound: a request lands shard by
   shard, and a rate or a ratio over part of it need not lie between the two.
3. **Compare the steps that nothing in flight can touch.** Sound and exact, but blind to wide instant queries, which nearly
   always have something in flight.
4. **Hold the writer back.** Exact, but it disturbs the writes that are being timed.

We use 3 for sampled answers and 4 for probes: narrow ones during the run, wide ones after it. A sender has one request in
flight and sends in time order, so its state is two timestamps. That is why requests hold whole scrapes, as a Prometheus with
one queue sends them, and not a hashed share of many targets, as one with many queues does.

Option 3 loses less than expected. Against Prometheus 66 of 71,367 steps were unsettled, and against Tidemark 29 of
726,712. In those runs 373 of 565 and 822 of 1,452 answers were compared up to their newest sample.

Float order can do more than change the last digits: `histogram_quantile` jumps when the rank lands exactly on a bucket
followed by an empty one, and so does a comparison at its threshold. Widening the tolerance would hide real errors.
An answer that differs is instead compared again with the threshold moved by 10⁻¹² each way.

Tests show that one dropped sample fails the check, be it old or the newest, and that an answer fails if it lacks an
acknowledged sample or includes an unsent one.

## Is it fair?

The query forms and their weights were written from the shares in public dashboards before Tidemark could answer a query,
and have not been changed since. Quantiles, offsets and subqueries, which those dashboards lack, were added.

The first VictoriaMetrics run had a panel p99 of 1.4 s at a hundredth of the series (and a twentieth of the queries), all
from dashboards over every pod. That looked like a workload built to favour summaries, so I counted what queries select at
a tenth, over eight minutes of schedule:

| seed | mean series a query | range panels: median | p90 | p99 | range panels over all pods |
|---|---|---|---|---|---|
| 1 | 965 | 12 | 672 | 20,352 | 1.4% |
| 2 | 2,321 | 20 | 1,776 | 36,384 | 4.6% |
| 3 | 1,300 | 13 | 1,270 | 21,696 | 1.3% |
| 4 | 3,159 | 26 | 2,400 | 57,600 | 8.0% |

Most queries are tiny, and a few percent are fleet-wide, about as many as the public panels that have no variable (6%).
I kept the mix, and the report now divides panels by scope, so that a reader can see who wins without the wide ones.

The same table shows a weakness: the work varies threefold between seeds, because only about 60 viewers are present.
I tried drawing dashboards by golden-ratio steps instead of at random. The means became 1,019 to 2,917, which is no
gain, and I dropped it before it landed. Compare on one seed, and use several. `--native-histograms` changes the draws too.

## First runs

Scale 0.02, an hour of history, one minute of warm-up, each system on six cores.

| | VictoriaMetrics, 3 nodes | Prometheus |
|---|---|---|
| panel p50 and p99 | 25 and 1,078 ms | 11 and 1,558 ms |
| p99 of panels on one pod | 19 ms | 12 ms |
| ad hoc p99 | 449 ms | 333 ms |
| cores, resident memory | 0.99, 4.9 GB | 1.34, 3.2 GB |
| history | 3.3 million samples a second | 8.3 million |
| answers that differ | 368 of 563 | 0 of 565 |

Prometheus agreeing on every answer is the best evidence that the check raises no false alarms. These two runs used the
golden-ratio draws. Tidemark's first run had other dashboards, none of them wide, so its waits do not belong in this
table. It loaded 5.5 million samples a second, and none of 1,452 answers differed, 884 of them from summaries.

## What the benchmark got wrong at first

- Writes still queued when the timed part ended were not counted, so a receiver that fell behind hid its worst waits.
  The run now waits for them, and counts the rest as failed.
- The storm checked every 1,500th query while cycling through eight panels, so it only ever checked two of them.
  In one very short run all hundred checked answers were empty, which gave it away.
- Storm queries that found no room to be sent were missing from the table of classes.

## What it found

- The demo's second run on one folder sent its history again, and hung. Each resent sample made the store decode the
  series' whole open buffer: 3.6 million samples took 1 s the first time and 18 s the second, on two cores, and nodes dropped
  each other meanwhile. Replaying that log took 19 to 24 s. The demo now continues where the last one stopped, which
  does not cure the store.
- A first storm (5,000 a second, scale 0.01, six contended cores): summaries served 95% after 15 s and all of it after a
  minute, with 6.0 versions a minute, nothing removed, and the controller at 0.02 cores and 5.5 kB a second. Ten quiet
  shapes, over three runs, took 1 to 11 s from the third miss to a summary answer. But the p99 of established dashboards
  rose from 101 ms to 1,939 ms, and 2% of the storm found no room to be sent. With shapes that never repeat, the gateway
  grew to 4.1 GB.
