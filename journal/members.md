# Summaries by the strip

This replaces [columns](columns.md) and the pasts of [the live edge](live-edge.md). "Old" is 9b2c6e03 and "new" is 59652ebe, which also has tiles, strips
and their kernels, so most gains in evaluating are theirs. The machine's load was 40 to 190 on 32 cores throughout. Trust counts and ratios.

## The problem

Three nodes at a tenth of full load, with 20,000 queries a minute, spent 18.1 s of 51 in summaries: 7.8 in reads, 4.3 in upkeep and 6.1 in warm-up.
Summaries held 880 MB of a 2.2 GB heap. Pasts had 160 MB of that, the roster 97, columns 40 and members about 90. All four were kept series by series.

## What a member became

| Option | Outcome |
|---|---|
| Keep the roster, with its numbers in blocks of 16 | Not built. It keeps 55 bytes a series, and the hardest code: holds, revenants, and lives that were missed between two looks. |
| **No state for a live series.** A member is a strip, a mask, a list of groups and its own watermark | Chosen (4fb07649). The store names a lane for life and lists events in order, so the roster had nothing left to know. |
| Seal without the part's lock, as backfill does | Not built. Births come every few seconds on a wide shard, and each would have to be replayed against the result. |

With an eighth as many members, each can afford a watermark. That removed laggards, the cursor of a seal that is half done, and the sampling that chose when to seal.
A seal may now pass over a member or meet it twice, and neither does harm.

The store logs a retirement with its key, and a mark keeps later events alive. So a read can still name a lane that retires under it, and a life that begins and ends between two
looks is just two events. Backfill takes the members at a mark, and selects only the series that were retired at that mark.

Ten minutes of silence no longer end a series. It retires after 10 to 15 anyway, and the timer was the last reason for state by series.

## Final before the next sample

A step used to be final only once the next scrape had come, so for 4 s in 15 a wide read evaluated every series. Two earlier designs evaluated ahead, and each still checked every series at every read.
Now the store promises: a series whose last two gaps agree gets no sample for 15/16 of a gap, or else the append is logged as a surprise. That is the event that an ended series
already needed. A series that breaks its promise once is never trusted again, so an irregular sender costs one repair in its life. It takes two bits and a comparison on the write path.
At 7/8 of a gap, an eighth of the series were still open at the step, and an old test of that failed. Series with replicas make no promise.

Columns went with it. Reads seldom evaluate now, and upkeep shares values through a memo that lasts for one visit. Instants at the same millisecond no longer share.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Ask for progress once for all of a metric's parts, and start from strips with no sort (c63385a9; other commits came between) | upkeep 292 and 173 ms a minute on the two hot shards; start 662 and 414 ms | 110 and 101; 144 and 159 |
| Seal each step of a small part that is being read (4597ccb9) | reads evaluated 1.2 million strips of `rate[1m]` on one or two steps in two minutes | 0.48 million, with upkeep's CPU unchanged |
| Labels of groups in `unique.Make` (ad3c51fc) | about 85 MB of copies | 50 MB of labels and 72 MB of the package's nodes: a loss |
| The same in a table of our own | | 65 MB in all |
| A slab knows its last step, and spills a minute after it (b6135e58) | 108 MB of slabs in memory | 27 MB |

## Results

Three alternating runs each, with the least and the most. `BenchmarkWide` has 48,000 series in strips of 16 and 8, and cold caches.

| ns a series | old read | new read | old upkeep for each read | new |
|---|---|---|---|---|
| the last minute of a range, by route | 125 to 171 | 22 to 28 | 684 to 895 | 301 to 380 |
| the same by job and route | 296 to 434 | 97 to 136 | 688 to 980 | 443 to 650 |
| an instant of a selector | 89 to 101 | 45 to 80 | 19 to 24 | 12 to 14 |
| of `rate[1m]` | 171 to 196 | 80 to 110 | 76 to 91 | 14 to 19 |
| of `rate[5m]` | 254 to 296 | 213 to 234 | 203 to 266 | 14 to 18 |
| of `increase[1h]` | 235 to 322 | **450 to 488** | 1,328 to 1,508 | 15 to 17 |

`BenchmarkHotShard` ran a plan from the cluster above, on the series of one instance in 24.

| | buckets, 99,000 series: old | new | requests, 49,000: old | new |
|---|---|---|---|---|
| start and backfill, ms | 2,201 to 3,104 | 987 to 1,134 | 1,653 to 2,125 | 600 to 744 |
| upkeep, ms a minute | 178 to 233 | 120 to 214 | 165 to 281 | 103 to 112 |
| a wide range read, p90, ms | 12 to 15 | 2.4 to 3.9 | 2.4 to 4.7 | 0.27 to 0.35 |
| a wide instant, p50, ms | 10 to 11 | 11 to 16 | 4.9 to 8.8 | 6.2 to 7.7 |
| charged, MB | 40.7 | 11.4 | 19.2 | 5.9 |
| heap, MB | 56 | 20 | 25 | 10 |

On the cluster, in single runs, summaries went from 18.1 s to 14.9: reads 5.1, upkeep 4.2 and warm-up 5.5. Their heap went from 880 MB to 415. The layout of shards changed in between.

**The cluster gains much less than the replay.** Many of its strips have one or two lanes, and a step of a cold strip took 1 to 3 µs there by the clock. Half of what is left is evaluation, and
five sixths of that is the general reader: windows that cross a checkpoint, and grids of more than four steps. Nearly all remaining memory is by group.

## What I got wrong

- **I expected strips to make pasts needless for instants.** They make the sum of reads and upkeep cheaper, by half for `rate[5m]` and by 70% for `increase[1h]`. But the read alone, which is what a rule
  waits for, gained a sixth, or lost. Its profile is flat: finding the tile, its times, two checksums and picking rows each take a tenth. A past for each strip might give 100 ns. By the profile at full load
  that is 2 to 3% of the nodes' CPU, and I did not build it.
- **An instant's summary now saves almost nothing.** Selecting takes 6 ns a series, so a scan costs only 3 to 55% more. Those with a group for each series held a tenth of all summaries' bytes. The planner could stop making them.
- **Progress was half of upkeep at first**, since every part asked about every series.

## Long windows

Each run of backfill reads a whole window before its first step, and runs began at 70 minutes. They are now at least as long as the window.
And a retired series that lies wholly in a window has one value for nearly the window's length, even under extrapolation, so upkeep finds that once (`kernel.Plateau`).

| `BenchmarkLongIncrease`: 30 days, 2,000 live and 360,000 retired series | old, one run | new, three |
|---|---|---|
| warm, s | 139 | 2.3 to 3.0 |
| an instant from the summary, ms | 938 | 17 to 25 |
| the exact instant, ms | 301 | 371 to 382 |
| MB | 22 | 44 |

Series that live for the whole window gain nothing from this.
