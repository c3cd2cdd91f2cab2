# Keeping summaries right under late data

All figures are single runs on a shared 32-core machine with a load average of 16 to 39. Trust the ratios.

## The problem

The first design sealed each step for a whole group, and recomputed the group's steps whenever a write touched them. But 1% of
sources are minutes late. A fleet-wide sum has 10,000 members on a shard, so a hundred of them write into its past every four
seconds, and it is always dirty.

## Watermarks against dirty groups

A series' value at step T depends only on its samples up to T. Once it has a sample at or after T, only an out-of-order write can
change that value. So each member gets a watermark, the stored steps are only ever added to, and a read evaluates what lies past
the watermarks. Lateness stops being an event. Adding is also all that `max`, `topk` and sketches allow.

Both were built. The dirty-group variant seals every member 5 s behind the edge and recomputes the group when one turns out to
have been late. It is in bf18540, its benchmark in b465d16, and 2dc59d5 removed it. `BenchmarkFleetWideSum` has one shard, 10,000
counters every 4 s and `sum(rate(m[1m]))` at 15 s. Its reader asks every second for the last four minutes, as a cache must when
a source is three minutes late.

| Late series | Reader | Upkeep in ms a minute: watermarks | dirty groups | Mean read in ms: watermarks | dirty groups |
|---|---|---|---|---|---|
| none | no | 10.8 | 13.1 | | |
| none | yes | 21.9 | 23.1 | 0.99 | 1.61 |
| 1% | no | 11.7 | 34.2 | | |
| 1% | yes | 21.1 | 153.4 | 1.19 | 3.90 |

Late series cost watermarks next to nothing, and cost dirty groups three to seven times the upkeep. The dirty-group variant is
flattered a little: it batches repairs at the pace of upkeep and reads, not of writes.

The mean read is ten times that of a sealed step (0.09 ms). For some four seconds after each step most members have no sample
past it, and each read evaluates them again. That cost is the next thing to attack, with the instants below.

Three details turned out to matter.

- **Silence is timed by the node's clock.** If "ended" meant that the newest sample is ten minutes old, a source that is always
  fifteen minutes late would end and come back with every write.
- **A stale marker ends a series only after a minute.** A failed scrape writes one, and the series is back 15 s later.
- **Retired series stay members until they leave the window.** Dropping them saves a few dozen bytes each, but then a repair must select
  again and tell "retired and folded" from "born and not yet folded", and a series that comes back is counted twice. Kept, each
  series is found by its labels, and adopting one twice does nothing. They are moved to the front of the list, where reads skip them.

## A million pairs

With 50,000 summaries a node has a million pairs of a summary and a shard. An empty pair has no object at all. One feed for each
metric and shard follows births and rewrites, and a sequence number in it says which summaries it has started. "Started and no
part" means "no series". The danger is a read that outlives a deleted summary and takes the missing part for an empty one, so a
summary is marked gone before its parts are unlinked. That has its own test.

With 124,000 of the pairs not empty, the heap grew by 378 MB, of which the budget saw 348, and upkeep took 21 ms a second.
I had assumed that reporting changes was free. With a map of what was last reported, each heartbeat took 17 ms. With the last
report in the summary itself it takes 3 ms.

Evaluating a series has a fixed cost far above that of a step, so upkeep is lazy, every 30 s, except for large parts that are
being read. The table above shows the price of being eager: 22 ms a minute against 11. The warm replica that nobody reads stays lazy.

## Recomputing against checkpoints

The design called for checkpoints of the stored steps. I measured recomputing first, and did not build them.

Three nodes ran a hundredth of full load's series with an hour of history and 20,000 queries a minute, and one got `kill -9`.
It was back and had recomputed its 1,355 summaries, 417 MB, within 3.4 s of the kill. That took 17 s of workers' time. Over the
40 s that held the kill no query failed, 89.9% of panel queries came from summaries (90.6% in a run with no kill and half the
history), and none of 256 checked answers differed from Prometheus.

Loading a checkpoint would probably be much cheaper than those 17 s: `dd` with fsync wrote as many bytes in 0.3 s. But it would
save at most three seconds of a wait that no query failed in, and be written again and again while nothing is wrong. It would
also need a format for watermarks and members, and it would be useless whenever the log has moved past the rewrites that the
store remembers. The other warm replica already covers a single crash.

The case for checkpoints grows with the window and with the series on a node. Recomputing costs about 11 µs for each member and
hour, so a day of a 10,000-member shard should take about 3 s of a core. I have not measured that, nor a restart of a whole cluster,
which sends every query to the exact path until its summary is warm.

## What the tests found

`TestSummaryEqualsScanEqualsPrometheus` interleaves appends, late and out-of-order samples, churn, retirement, reloads, moves of
the floor, plan changes and half-finished backfills. Whatever a shard attests must equal a scan and Prometheus' engine, and once
the background is idle every shard must attest. It passes 2,000 seeds. Four planted bugs are each caught within 16 seeds: a skipped
coverage check, ignored rewrites, ignored births, and late series counted as sealed.

The store lists only live series as born, so one that is born and retired between two looks is missed. A long pause or a replica
that catches up can do that. The store now says when it may have happened. My first response was to rebuild the feed, and two of
the 2,000 histories then found a summary without coverage where it should have had it. The feed now selects the series that it missed.

## Still open

- An instant off the grid costs nearly a scan: 3.7 ms against 4.3 ms for 10,000 series. `rate` at an arbitrary millisecond is
  not a sum of anything that can be kept per group.
- A summary with about as many groups as series saves little and weighs a lot. Three of 10,000 groups over an hour take 13 µs
  against 27 µs for a scan, for 23 MB a shard. At a hundredth of full load, the three largest summaries were histogram buckets
  with lifted labels, at 74 to 96 MB over both warm replicas. Groups are per shard, so few series share one.
- The newest pane is unpacked, at 16 bytes a step for a sum. In a heap profile of that cluster such rows took as much as all packed panes.
- Packing a pane, merging a finished backfill into the newest pane and compacting members hold the part's lock for time
  proportional to its groups.
