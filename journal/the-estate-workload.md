# The estate as a workload

## The problem

The next target is 100 million series of Kubernetes, read mostly by rules, and after it a billion. The trials that found its two
largest costs used a generator that is not in the repository, so no fix could be measured. Harborline's world does not stretch that far: it
stores every source and template, scrapes everything every 4 s, sends whole scrapes, and has no exporter that reports on other pods.

## What we built

- **Nothing is stored for a pod.** There are 6,000 blueprints of services. A smaller estate runs the first of them, and a larger one runs them all
  several times. The heap is 35 MB at 2 million series, at 100 million and at a billion.
- **A service has the same size at every scale.** Harborline's services shrink with the fleet. Then "one service's rule in a fleet ten times as large" cannot be asked.
  Sizes come from evenly spread sequences and not from the seed, so the first 118 services are a fair sample of all.
- **Scrapes are split, and a queue's progress is still one time.** We first meant to give each queue a cursor of a time and a position in the scrape. It was
  simpler to make a scrape's pods ready 2 ms apart. Marks, holds, parts and resuming then stayed as they were, and the check knows each series' queue.
  So 96% or more of checked answers were compared at the live edge, with no sender held back in the timed part. A slice of services had 86%, and a run in two parts 92%.
- **Checks go by form.** An even chance gives five checks in six to rules, and a wide instant at "now" nearly always meets a sample in flight. Each form gets
  a like share, and one more probe with all senders held. Half the rules leave their threshold to the sender, so that their answers have values to compare.
- The run loop, schedule, feed, check and report are shared. Harborline's load is unchanged: before and after, 100,000 events and the bodies of 2,670 requests
  had the same hashes, on two shapes, with both versions of remote write, pairs and parts.

| | target | built |
|---|---|---|
| series; samples a second | 100 million; 3.4 million | 100.2; 3.38 |
| metrics; median; largest | 90,000; 50; 17 million | 90,028; 50; 17.0 million |
| pods | 100,000 | 102,353 |
| new series a day | 460 million | 461 million |
| bytes a sample in Prometheus' chunks | 1 to 2 | 1.34, and 56% of series are flat for an hour |

It differs from a real fleet in these ways. A new pod keeps its node and its scrape offset. cAdvisor's samples have the scrape's timestamp, and not their own. The number of
queues never changes, and no sender is late unless asked. Ten estates have the same 90,000 metrics, each ten times as large.

## The baseline

The build is that of "bench: add the workload estate", at level 3. Three nodes, two gateways and the benchmark shared 12 cores of an AMD EPYC, with a load average
of 50 to 90 on its 32. These are single runs, with two minutes or more of warm-up and 60 or 90 s timed. Trust shares and ratios more than times.

| | 2% | 4% | slice `services` | slice `pods` | `pods`, seed 2 |
|---|---|---|---|---|---|
| series, millions; minutes of history | 2.0; 60 | 4.0; 25 | 2.2; 20 | 2.1; 20 | 2.1; 20 |
| queries a second | 40 | 84 | 435 | 550 | 562 |
| panel p50; p99, ms | 7.0; 43 | 7.4; 60 | 4.4; 16 | 48; failed | 27; failed |
| rule p50; p99 | 4.0; 16 | 3.8; 16 | 14; 37 | 39; 423 | 26; 506 |
| ad hoc p50; p99 | 5.6; 257 | 5.5; 78 | 4.9; 32 | failed | failed |
| write p99 | 164 | 219 | 211 | 340 | 279 |
| failed: panels; ad hoc | 0 | 0 | 0 | 10%; 63% | 10%; 63% |
| senders' lag, s | 0.3 | 0.4 | 0.3 | 0.5 | 0.4 |
| cores; resident GB | 1.0; 4.5 | 1.4; 7.0 | 2.3; 4.1 | 6.3; 17 | 7.9; 19 |
| wrong, of those checked | 0 of 341 | 0 of 386 | 0 of 152 | 0 of 234 | 0 of 220 |

**Both large costs show, and only in slices.**

| | 4% | all pods | share of the nodes' CPU there |
|---|---|---|---|
| one service's error ratio, from a shared summary: p50, ms | 3.9 | 19.2 | `openTasksLocked` 38%, of which `Filter.LanesIn` 26%; evaluating 5% (`services`) |
| a pattern on `pod` or `image` | under 80 ms | up to 30 s, and 48 to 89% are refused | `Selection.Pick` 42%; evaluating 2% (`pods`) |

In `pods`, `selectLocked` takes a further 17%, and `openTasksLocked` 9%. The refusals are far more than the earlier trial's 17% of ad hoc queries. That had
12 cores, and these runs got 6 to 8 of theirs. Every failure but one timeout was a 503 for overload.

A run of 2% in two parts, with a rollout and a minute's backlog, had no failure and 0 of 492 answers wrong. The backlog took 11 s.
`slo` at 0.2% loaded 31 days in 23 s. A budget over 30 days took 24 ms at the median and 276 at p99, a burn rate over an hour 4.9 ms, and 0 of 75 answers were wrong.

## What a sample costs to generate

A live sample comes with 490 bytes of labels. We expected 200 ns, from Snappy's speed on repetitive text. That was wrong: compressing alone takes 200 on
this machine, and copying the labels and missing the cache take as much again.

`BenchmarkGenerator` on one busy core. Equal work varied from 450 to 890 ns, so each trial alternated with the first version.

| | ns a sample, against the first | bytes a sample | |
|---|---|---|---|
| first: neighbouring constants joined, behind pointers | 657 (median of six) | 45 | |
| one string of constants for each series | 0.90 | 45 | The strings are megabytes, and miss the cache too |
| that, compressed in blocks of 64 KiB | 0.94 | 52 | "bench: compress an estate's requests block by block" |
| Snappy's references written directly, with no plain text | **0.63** | 75 | "bench: write an estate's Snappy references directly" |
| labels by number, copied 32 bytes at a time | 0.81 | 45 | No better than `append` |
| **labels by number, with `append`** | **0.80** | 45 | kept |

The direct writer is the fastest, and lost. The reference encoder makes 48 bytes of the same sample. The direct writer's 75 take about 72 ns to decode, where the reference's take 112. It would have changed the
gateway's traffic and CPU, which this workload is there to measure, to save about one machine in a hundred. Take it up again if the drivers become the limit.

The whole process, against a server that discards everything:

| | cores | resident MB |
|---|---|---|
| 100 million series and 2,000 queries a second | 4.2 | 605 |
| a tenth of a billion series: 3.4 million samples a second | 3.5 to 3.9 | 630 to 1,170 |
| that, with one encoder for each core but one in place of a pool | 3.1 to 3.6 | 320 to 340 |

So a live sample costs about 1 µs with HTTP, and 34 million a second about 35 busy cores. The bound also took the p99 of the queries' send delay from 42 and 611 ms to
10 and 34. History costs 64 ns a sample: 20 minutes of 100 million series took 38 s on seven cores. Tidemark took 2 to 8 million samples a second here, so it is the limit.

Not measured: the whole estate against a real cluster, and members on other machines, whose use is read from their `/metrics` and has only a unit test.
