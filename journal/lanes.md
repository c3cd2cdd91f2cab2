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

## Winning back lone series

Three reads had lost: series with no siblings, instants of `increase[1h]` from a summary, and one lane of a wide strip. The first profile of a lone hour had 19% in measuring windows, 21% in unpacking times and 7% in checksums.
Opening tile headers was 16% of the instant.

Times are by the clock, in ns a series, with cold caches. The three builds took turns on each of four cores, at a machine load of 90 to 150. Old is e8b988a9, before is main just ahead of cc30d281, and after is 298135a5.
Each cell has the four runs' medians. Figures above 20,000, and the 1,301, are probably from runs that shared their core.

| | old | before | after |
|---|---|---|---|
| no siblings, `rate` of an hour | 7,301, 7,468, 7,782, 8,848 | 6,006, 7,469, 8,113, 9,509 | 4,503, 4,954, 5,692, 24,243 |
| a selector, an hour | 4,539, 6,166, 6,711, 28,054 | 5,002, 6,883, 7,173, 7,541 | 3,871, 3,968, 5,509, 45,885 |
| a selector, one step | 160, 172, 184, 230 | 210, 216, 239, 263 | 121, 155, 191, 213 |
| `rate`, one step | 400, 461, 570, 817 | 173, 209, 232, 354 | 154, 154, 257, 1,301 |
| sparse, an hour | 5,416, 5,983, 6,593, 7,337 | 5,248, 6,119, 6,228, 6,338 | 4,564, 5,039, 5,743, 5,834 |
| sparse, one step | 648, 655, 698, 924 | 866, 1,040, 1,158, 1,247 | **956, 1,079, 1,170, 1,232** |
| the same in a later race, after the guess below | 948, 1,027, 1,050 | 1,317, 1,327, 1,976 | **1,012, 1,083, 1,180** |
| a summary's instant of `increase[1h]` | 213, 247, 270, 304 | 321, 340, 376, 394 | **258, 271, 300, 325** |
| of `rate[5m]`, whose aim is 80 | 265, 332, 344, 354 | 227, 238, 264, 285 | **184, 197, 216, 248** |
| one lane of a wide strip, one step | 4,040, 4,349, 4,691, 5,156 | 5,034, 5,312, 5,769, 6,391 | 3,899, 4,112, 4,147, 6,265 |
| the same, an hour | 9,241, 9,406, 10,039, 10,144 | 11,729, 13,158, 14,387, 15,066 | **9,725, 10,418, 11,139, 13,250** |

The rows in bold still miss. By the quickest scan of each run, a sparse step is 17% slower than the old one, and the hour of one lane is level.

Races of whole programs could not tell 5% on this machine. So I put each change behind a switch in a scratch build, and drew the switches at random for each scan of one process. These are the lower quartiles, from two to four such processes.

| change | effect |
|---|---|
| four windows measured at once (AVX2) | Without it a lone hour is 10 to 19% slower. |
| jittered times spread with PDEP, with no branch (needs AVX-512) | Without it a lone hour is 0 to 28% slower, and an hour of one lane 9 to 19%. |
| short checksums by whole words | 22 ns a piece, from 45. Without it one step of one lane is 5 to 9% slower. |
| tile headers in two stages, the second with AVX-512 | Their share of the instant fell from 16% to 12%. With the portable second stage, a step that begins in a file is 3 to 4% slower. |
| those four together | Without them a lone hour is 23 to 35% slower, an hour of one lane 24 to 31%, and a wide hour 5%. |
| classes loaded for a batch ahead of use | Without it a lone step is 8 to 23% slower. |
| the next 64 strips prefetched while these are read | A lone step gains 1 to 14%. |
| a guess from three strips that memory does not reach back to a window | Skipping the attempt gains 5 to 9% of a sparse step, and 2 to 6% of a wide one. |

What lost:

- **Loading strips in place of prefetching them** (ef16631b). The profile showed misses on lines that had been prefetched, and I guessed that the processor dropped long bursts. Loads were about 5% slower. The prefetches had only come too late.
- Prefetching every row that a view copies (the same commit), and the next view's strips: no change.
- Scalar code to pick one lane of a tile: no change that a race of eight could tell.
- Rows in place of the whole column for a sparse step: 4 to 12% slower.

What is left of an instant is flat. A window that begins in a file pays for a directory, a timeline, a header and the checksum of a whole tile to get one row. It will not reach 80 ns while it opens a file.

## Not tried

- **Keeping the last minutes of a generation after its checkpoint.** Steps whose windows begin in a file are by my estimate 9% of the nodes' CPU at full load, against 3% for all the others. Keeping every table would take about 4 GB there, so it needs a mark
  on the strips that are read, and every rewrite must drop it.
- A digest in the index of strips for a file that lies wholly inside a window: its rows, and which lanes rise. By the profile it would take about a fifth off an instant of `increase[1h]`.
- NEON twins of the four routines that [won back lone series](#winning-back-lone-series). arm64 runs their portable code.
- AVX-512 for the kernels and sums, for perhaps 8%.
- Reading a pair by strips across a change of turns, or a lane with late samples before compaction. Both go series by series.
