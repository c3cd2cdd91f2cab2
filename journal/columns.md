# One watermark, and columns of recent values

This replaces the memo of [shared upkeep](shared-upkeep.md), and is followed by [the live edge](live-edge.md), [steps on disk](shelf.md) and [the standby](standby.md). Unless a line says otherwise, times are from `BenchmarkHotShard` under a real plan
of seed 29, on two reserved cores of a machine whose other cores were full. The same binary varied by a third between runs.

## Where upkeep's cores went

A minute's profile of 100 of 400 nodes at full load, at a8b5b9d, had 535 s of CPU. The keeper's tick had 129 s of it, which is 11.6 of the nodes' 48 cores.

| | s | grows with |
|---|---|---|
| evaluating series | 34 | series and expressions |
| deciding what each member needs: scans around each step, beats, watermarks | 39 | members, several times a step |
| taking each member's pulse, nearly all one cache miss | 20 | the same |
| outlooks for instants | 14 | series and windows |
| adding values to groups | 11 | members |
| looking in the memo | 6 | members |
| following the plan and the map | 5 | summaries and shards, at each tick or version |

Two things had hidden this. The plan's 168 million members seem to be those of one copy: the heap profile has 76 million on those 100 nodes, so about 300 million in all.
And those machines are about half as fast as ours. The 150 ns of the old entry was also for one pass, and an eager part made several for each step.

So half of upkeep was bookkeeping for each member. The roofline is an evaluation for each series, expression and step (I estimate 250 million a minute
at 100 to 200 ns, or 0.4 to 0.8 cores) and an add for each member and step (660 million at 1.25 to 3 ns, or 0.03).

## Options

| Option | Outcome |
|---|---|
| A watermark for each series and expression, with a list of the groups that it feeds | Not built. Moving it must add to every summary at once, so reads and upkeep of all a metric's summaries would share one lock, and a summary that nobody reads could not be lazy. |
| Keep all columns for as long as a source may be late, and rebuild a step from them | Not built. Four minutes of ten expressions is 75 MB on a hot shard, more than all its summaries. |
| **A watermark for each summary and shard, a list of laggards, and columns as a cache** | Chosen (f8eda5b). A column is only ever a saving, so no lock spans two summaries, and the package's rule stays. If every series is late, every member is a laggard, which is the old design. |
| Start a new summary from a finer one | Not built. Of the members of the summaries added in the second half of that plan, 11% had an older summary that served their leaf on a fitting grid. The planner rarely asks for what it already has. New summaries do use the columns. |

A step is no longer folded early on the strength of a series' beat. The beat only says when to evaluate, and the value waits in its column until a later sample
confirms it. A wrong guess then costs one evaluation, where it used to make the whole group dirty. The price is that a read in the five seconds after a step still
checks and adds each member. Its p90 got worse, as the table shows.

## Results

Medians of three alternating runs, a8b5b9d against b705cd2. The second includes the store's batches, which I did not time apart from the first step below.

| CPU time | Buckets, 47,000 series | Requests, 57,000 series |
|---|---|---|
| Members | 846,000 → 730,000 | 2,536,000 → 2,260,000 |
| Upkeep a minute, all read | 1,395 → 347 ms | 3,588 → 693 ms |
| Upkeep a minute, unread | 225 → 80 ms | 478 → 130 ms |
| Going live | 1,411 → 342 ms | 3,653 → 838 ms |
| Backfill | 3,117 → 1,799 ms | 5,070 → 2,667 ms |
| Reads a minute | 290 → 280 ms | 1,311 → 1,310 ms |
| A wide instant, p50 and p90, by the clock | 7.5, 27 → 6.7, 29 ms | 10.6, 24 → 10.8, 21 ms |
| A wide read of eight steps, p50 and p90 | 0.51, 1.6 → 0.29, 2.6 ms | 0.60, 1.9 → 0.25, 4.3 ms |
| Heap, panes included | 90 → 57 MB | 171 → 65 MB |

A member went from 32 bytes and 8 of index to 4. With its share of the series' list, that is 42 to 8.0 bytes on the first shard and 41 to 5.7 on the second, by the sizes of the types.

The steps, from single runs under heavier load, as upkeep a minute on the second shard: a8b5b9d 3,832 ms; columns and one watermark, with no batches in the store,
1,406; the store's batches, a bit for final cells and members of four bytes (7bffdc3), 956 on the reserved cores; fewer pulses and the store's watch (b705cd2), 620.

Other shapes, one or two runs each, a8b5b9d against 1a4efc3:

| An instant over 48,000 series with cold caches, ns a series | Read | Upkeep for each read, 20 s apart |
|---|---|---|
| a selector | 136 → 150 | 42 → 56 |
| `rate` over 1 m | 696 → 323 | 41 → 25 |
| `rate` over 5 m | 861 → 498 | 846 → 22 |
| `increase` over 1 h | 1,189 → 1,756 | 1,993 → 23 |

So an instant now costs about what a scan does, and one over an hour is slower than with outlooks. With 50,000 summaries of four series each, which share nothing, warm-up
went from 10.5 to 16.1 s and upkeep from 23 to 26 ms a second.

## On 400 nodes

At 9ec81a6 the tick was 20% of the profile, and the nodes used 24.4 cores. That is 4.9 cores against 11.6, so the target of 1.5 is missed. By the same measure summary reads fell from 4 cores to 2.4, and warm-up from 2.8 to 0.7.
Members, their lists of series and the columns had 16 MB a node, where members, their index and the memo had about 50.

| Of the tick's 17.8 s | s |
|---|---|
| evaluating, over half of it in files | 6.0 |
| pulses, and finding which are due | 3.6 |
| adding to groups | 2.1 |
| marking, finding and filling the cells to prepare | 1.8 |
| looking in columns, laggards, packing, reviews, giving way | 4.3 |

Preparing steps was nearly half. Gateways chose a replica by a hash of the whole query, so both replicas of a shard were read for every popular expression, and both prepared it.
Range reads of summaries now choose by metric and expression. A bitmap of the cells to prepare, and fewer tries to seal, took another 13% off the replay's upkeep. **Neither has been timed on 400 nodes yet.**

The next step would be to let the store report a sample that comes before its beat, as it does for an ended series. A prepared value could then be sealed about a second after its step, with no second pulse,
and a read after a step would cost its groups. I put that at a tenth of upkeep and a sixth of reads.

At ten times the queries the budget was full. A stored sum takes 6.7 bytes a step and its rounding error 2 to 2.4, and under 1% of sums that ever change are zero, so a better lossless code would save about an eighth.
I left it, and let summaries use the memory that series leave.

## What I got wrong

- **Dropping outlooks first.** Until the store's batches landed, a wide instant took three times as long. With them it takes what it did in this plan, and outlooks' upkeep and memory are gone. Instants are
  now nine tenths of the time of reads, at 400 to 1,100 ns a series for `rate` over five minutes, three fifths of it in files. A buffer of the samples that will leave each
  window should give about 200 ns. I estimate that at 0.6 cores at full load, for a gigabyte, and did not build it. Instants share a column only if they are at the same millisecond, as a rule group's are.
- **Ended series are not free to check.** I let every read take their pulses, 6% of a metric. On a live cluster that was 9% of the time of summary reads. The store now counts appends to watched series (0278bab).
- **The note that a metric may be no counter** made each value of such a rate unshareable. Only the tests showed it, since their metric is called `m`. The summary now raises that note itself.
- **Starts always went first.** In a cold start at ten times the load, starts had 7.0 s of warm-up's 8.7 and hardly a summary became whole. They now take turns with backfill, two seconds each.

## Dead series

A dead series used to stay a member so that a repair could find it, and so that it was not counted twice if it came back. Now backfill and repair select from the
store, and a series that is no member counts as folded. The store says whether a birth is a return, and where the last life ended. A return is then the same event as an ended series that resumes.

16 random histories passed at once, and 600 found a series counted twice: one that retired without ever storing a sample comes back as new. It has its own test.

The same histories under real goroutines found two more, each about once in 500 to 1,000. A floor that rose during a run of backfill missed the run's dead groups, which the part did not know yet.
And a series that lived, retired and came back while the feed was looking lost the life between; I found that one by reasoning from a single failure, and it has no test of its own. 2,800 histories have passed since.

The store's watch then broke when the store got a short path for appends. My histories defined the series anew with every sample, and so never took it. They now write by known refs.

| `BenchmarkLongWindow`: 4,000 live and 360,000 dead series, two summaries of 15 days and one of an hour; one run each | a8b5b9d | 4611c3d |
|---|---|---|
| until the short one serves | 3,518 ms | 41 ms |
| until all serve | 11.2 s | 2.7 s |
| heap | 39 MB | 1.0 MB |

## Restarts

Faster warm-up gave 2.1 and 3.5 s for those two shards, from 4.5 and 8.7. A machine has about two such copies and half our speed, so that misses 5 s, and a day of history would
miss it by far. [Saving was rejected](rolling-restart.md) for its format: members, watermarks and pending repairs. But with dead series gone, only panes are worth saving, and only up to the least
watermark. Whether they still hold is a question that the result cache already asks the store: the oldest time written since a position. So a restarted part starts as any
other, backfills to that time, and takes the rest from the file (4611c3d).

| | Buckets | Requests |
|---|---|---|
| Saving | 55 ms | 144 ms |
| Start, backfill of the gap, and loading | 650 ms | 1,296 ms |

What is left is going live and the fixed cost of each series in the gap, which is as long as the latest source is late. It does not grow with the window.

On three nodes with 360,000 series and 20,000 queries a minute, on shared cores, each node was stopped and then each was killed, one run. From the signal until it was ready took 3.2 to 4.8 s either way, of
which 1 to 2 s replayed the log. It was warm after 4.8 to 7.2 s with the file, where the probe cannot see less than 1.2 s past ready, and after 6.4 to 11.5 s without. No query failed, and none of 509 checked answers differed.

Two races came from the log's tail, which a node applies only once it has met its primary. Small parts finished their backfill before the shard had reached the saved position, so a shard
now waits up to ten seconds for that. And a series that is replayed after the start is in the file and also lags, so a part takes in the news before it takes the file.

The file is tied to the program's bytes, so an upgrade gains nothing. A version for the kernels would lift that, at the risk of a wrong answer if someone forgets to raise it.
