# Evaluating 16 series at once

## The problem

Exact reads and backfill worked series by series, at 2 to 3 µs for an hour and 150 to 400 ns for one step. By the census, ad hoc queries alone would have taken over 100 cores at the headroom size.
[The last attempt](siblings.md) had left a flat profile, and said that a further factor of two needed vector instructions.
[Tiles](tiles.md) and tables in memory put siblings side by side. This entry is about reading them.

The aims were five times as fast over an hour, three times for one step, 1.5 ns for an ad hoc sample, and no loss for series without siblings. **Only the aim for one step is about met, and only for wide strips whose window is in memory.**

## The result

CPU time in ns a series, for `sum by (job, le)` with selection. Old is e8b988a9 and new is ccb972ff, so the gain includes that of tiles, tables and selection by strip. The builds alternated on each of four cores, at a machine load of 70 to 90.
Each cell has the four runs' medians. Both builds had all of a source's series on one shard. Scans repeat, so the new build's index of strips is warm.

| | old | new | gain of the medians |
|---|---|---|---|
| counters, an hour | 3,393, 3,830, 2,327, 3,759 | 622, 664, 717, 700 | 5.2 |
| buckets, an hour | 2,288, 2,969, 3,129, 3,203 | 1,139, 820, 976, 1,015 | 3.1 |
| decimal counters, an hour | 4,240, 2,896, 3,180, 3,376 | 659, 726, 1,493, 664 | 4.7 |
| split scrapes, an hour | 3,561, 4,133, 3,189, 3,219 | 1,661, 1,156, 1,236, 1,250 | 2.7 |
| gauges in pairs, an hour | 3,125, 3,188, 2,536, 3,756 | 1,777, 1,365, 2,144, 1,992 | 1.7 |
| counters, one step of 1 m | 282, 197, 253, 327 | 47, 44, 57, 43 | 5.9 |
| buckets, likewise | 177, 192, 280, 211 | 120, 63, 86, 89 | 2.3 |
| counters, one step of 5 m, which begins in a file | 419, 306, 330, 390 | 124, 139, 170, 152 | 2.5 |
| no siblings, `rate` of an hour | 6,655, 8,462, 6,327, 8,429 | 6,935, 7,010, 12,034, 8,483 | 1.0 |
| no siblings, one step of `rate` | 420, 416, 459, 595 | 197, 195, 555, 279 | 1.8 |
| no siblings, one step of a selector | 134, 185, 129, 186 | 207, 180, 238, 184 | 0.8 |
| sparse, one step | 979, 1,017, 1,068, 721 | 964, 1,393, 1,519, 1,480 | 0.7 |
| one lane of a wide strip, `increase[1h]` of an hour | 13,400, 9,470, 9,867, 9,840 | 12,159, 12,843, 16,306, 12,183 | 0.8 |

**The first row flatters.** Two earlier races gave the counters 3.0 and 2.8 for an hour, and 3.6 and 2.7 for one step. Take three for both.
With both builds on one core at once, which is the steadier method, an hour of a lone series cost 10 to 29% more than before, and a sparse step 40% more.
`BenchmarkAdHoc` went from 6.4, 6.9 and 6.4 ns a sample to 2.3, 2.6 and 2.5, by that method.

A run at full load (4ba4b3ec, with other work beside it) had an ad hoc p99 of 101 ms and a first load p99 of 379.

## Decisions

**Rows are floats.** The trial unpacked 32-bit integers. But Prometheus subtracts floats, so decimals, gauges and large counters need them anyway, and one kernel then serves all. A row takes 128 bytes, so only the ends of windows are unpacked.

**Holes cost steps, not lanes.** My first design split a strip into sets of lanes with equal times. But Prometheus spreads a scrape over queues, so the newest row is nearly always incomplete, and so is one at many checkpoints.
Every such strip would have been evaluated several times over. Now all lanes are evaluated on one lane's rows, and only the steps whose windows hold a difference are redone. The same rule covers births, deaths, failed scrapes,
overlapping seams, lanes with times of their own, and old files' records. Split scrapes cost 1.8 times as much as whole ones for an hour, and the same for one step.

**Transpose, then add.** The trial kept sums by lane, and moved them to groups at the end. That needs 62 kB for each pattern of groups, and a policy for `by (pod)`, where no pattern comes twice. Transposing has no state, and
serves `topk`, quantiles and summaries as they are. It and the vector sum take about 110 ns of 800. By counting instructions, sums by lane would save about 60. I did not build them.

**One reader.** The reader of single series is gone, with its integer kernels. A record is a part with one lane. That is where lone series lost: see below.

**Shared scans** [were removed](shared-scans.md#removed).

## What each step gave

Single runs on a busy machine, `rate` of counters, ns a series.

| | an hour | one step of 1 m | of 5 m |
|---|---|---|---|
| before | 2,812 | 240 | 514 |
| rows and vector kernels, on the first tiles (5c8852dd) | 1,658 | 191 | 344 |
| window ends under the lock (424f7a39), and quicker tile headers | 965 | 100 | 229 |
| selection by strip, prefetching, holes and resets sought only where they can be (1ffba54f); the old build took 2,367 beside it | 915 | 47 | 197 |
| a later pair of runs, without and with the index of strips | 635, 559 | 38, 38 | 169, 115 |

The index came from a profile at full load, in which searching files and loading 16 keys for each strip were a quarter of all reading. In the next such profile, which also has more prefetching, they were an eighth. The benchmark here could not tell it from noise for other metrics.
Passing over series that cannot place took the nodes' CPU for a `topk` of 115,000 series from 200 to 162 ms.

## What went wrong

- A tile's header tells its last value, which spared reading it to find a reset at a seam. But that value can be from after the range, with a late sample in another file before it. The summaries' random histories found the wrong rate within minutes. Mine had not.
- Lone series first cost 20 to 50% more, and those that keep going stale 2.3 times as much. Picking into rows of 128 bytes wastes the cache on one lane. They now read their column whole, which vector code unpacks. What is left is spread over
  taking the view, listing parts, and putting the result in rows and taking it out again.
- I expected unpacking and arithmetic to dominate, as in the trial. They are a third. An hour has about seven tiles, and finding, checking and opening each costs as much as picking from it.

## Not tried

- **Keeping the last minutes of a generation after its checkpoint.** Steps whose windows begin in a file are by my estimate 9% of the nodes' CPU at full load, against 3% for all the others. Keeping every table would take about 4 GB there, so it needs a mark
  on the strips that are read, and every rewrite must drop it.
- Times and rate factors with vector code. They are about 40% of a lone series, and fall on every narrow strip.
- AVX-512 for the kernels and sums, for perhaps 8%.
- Reading a pair by strips across a change of turns, or a lane with late samples before compaction. Both go series by series.
