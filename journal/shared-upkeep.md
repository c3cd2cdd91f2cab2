# Sharing upkeep among the summaries of a metric

[Columns](columns.md) have since replaced the memo and the outlooks.

## The problem

The first run at full load on 400 nodes collapsed, with 90 node cores saturated. Its plan had 11,007 summaries with 142 million
members over 12 million stored series, and 120 million of them were on four metrics. On a hot shard a series was a member of 19
summaries (buckets) or 34 (`http_requests_total`). Each of them selected, loaded and evaluated it alone. Both the number of wide
dashboards and the number of series grow with scale, so nothing showed at a tenth. On hot nodes 46% of CPU went to reads that
evaluated what upkeep had not yet folded, and then threw it away.

`BenchmarkHotShard` replays one shard of each of the two hottest metrics under that plan. All figures are from a shared machine, on which
the same binary's CPU time varied by a third between runs.

## Options

| Option | Outcome |
|---|---|
| One watermark for each series and recipe, with a list of subscribing groups | Not built. It would also remove each member's pulse and scan, but it changes the package's rule, its locks, repair and backfill at once, in the last hour before a freeze. It is the next step if upkeep matters again. |
| Serve narrow summaries from one wide one, grouped by every label in use | Not built. Filters name `pod`, and a shard holds few pods of a job, so that one would have about a group for each series. |
| A lasting cache of recent steps for each series | Not built. Hot nodes were short of memory already. |
| A memo for one visit to a feed, and backfill in convoys | Chosen. Upkeep already fell on the feed's beat, and every part keeps its own watermarks, so the rule is as it was. |

A memo would not do for backfill: an hour of 60,000 series is 125 MB of values. A convoy turns the loop inside out and needs none.

The one way for a memo to be wrong is to be older than a rewrite that its user has already absorbed, since nothing would soil that
fold later. So the feed counts the rewrites that it hands out, and any of them empties the memo. `TestSharedWorkEqualsScanEqualsPrometheus`
writes and reads in the middle of visits. With the count ignored, seed 17 is the first to fail.

## Results

CPU time, the median of three alternating runs, before 4382e85 and at 472e2cb.

| | Buckets, 883,000 members | Requests, 1,989,000 members |
|---|---|---|
| Going live | 1.42 → 0.88 s | 2.37 → 1.68 s |
| Backfill | 4.00 → 1.76 s | 4.56 → 2.17 s |
| Upkeep a minute, read | 1.41 → 0.78 s | 4.25 → 2.40 s |
| Upkeep a minute, unread | 0.17 → 0.10 s | 0.40 → 0.31 s |
| Reads a minute | 0.15 → 0.17 s | 1.04 → 1.15 s |
| Charged | 106 → 73 MB | 314 → 123 MB |

Memory fell in two steps. Sharing outlooks gave 97 and 177 MB. Numbering a feed's series once, which takes a member from 56 to 32 bytes,
gave the rest. That mattered more than we thought: the failed run had 39 summaries over budget, and eviction takes the widest.

A plan in which nothing is shared (`BenchmarkManySummaries`) has 4% more heap. Its times were within the noise.

## Wrong guesses

- We expected a gain near the sharing factor, and got about two. The hot summaries have several recipes, each still evaluated once, and
  a one-hour `increase` alone is a third of the second shard's upkeep. The rest is about 150 ns for each member and step: the pulse's
  cache miss, several scans around each step, and the add. The profile is flat.
- We took going live to be small beside backfill. Once backfill was shared they were equal. A third of it was finding the last sample of
  series that had ended, which the memo now keeps, and a sixth was allocating group labels.
- We thought that every read should keep its fold. A read would then have to unpack an idle part's panes and do alone what a visit
  shares, so it does so only when upkeep is 2 s overdue. We did not measure the other way.

## Wide reads

At 74e5cb6, with other changes beside this one, full load no longer collapsed, and fleet-wide refreshes set the p99. On four of
its machines instants were 52% of the CPU of summary reads, merging panes 14% and unfolded members 13%. An instant held a core until
the runtime preempted it. 7753d59 spreads such a read over spare cores, and makes it and upkeep yield every 0.5 ms.

| Reads of 10,000 members or more on the bucket shard, two cores, one run each | p50 | p90 |
|---|---|---|
| An instant | 7.6 → 3.7 ms | 26 → 13 ms |
| The last eight steps | 0.5 → 0.3 ms | 1.4 → 1.0 ms |

The second row has too few unfolded members to be spread, so its change shows the noise.

## On a small cluster

`tidemark-bench run --scale 0.03 --queries 40000 --duration 2m` on three nodes, a gateway and a controller that shared four cores with
the benchmark, one run each. Nodes had `--memory 2GiB`, and the summary budget was full in every run, so the planner chose
differently each time and the rows compare only roughly. The last two builds include others' changes, such as the pacing of long scans. Node figures are sums after about five minutes of queries.

| Build | Summaries kept | Upkeep, s | Warm-up, s | Panels from summaries | Panel p50, p90, p99, ms | Answers that differ |
|---|---|---|---|---|---|---|
| before | 5,834 | 84 | 147 | 57% | 11.4, 48, 255 | 0 of 260 |
| 74e5cb6 | 7,243 | 61 | 108 | 63% | 11.3, 46, 129 | 0 of 263 |
| 472e2cb | 8,348 | 56 | 80 | 67% | 9.1, 32, 135 | 0 of 261 |
| 7753d59 | 5,364 | 58 | 73 | 62% | 8.6, 27, 98 | 0 of 265 |

We did not find out why the last run kept fewer summaries in about the same bytes.
