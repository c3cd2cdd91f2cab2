# How far a scan can go in scalar Go

## The problem

[Siblings](siblings.md) left a scan at about twice the speed of 0.1.0, where the aims were four times over an hour and eight for one step. Exact reads were 40% of the nodes' CPU at
ten times the queries. The profile blamed opening records, checksums, page faults and selection, and the side-by-side layout of the first trial had not been built.

An hour of a series lies in about four files and seven blocks, with 900 bytes to check in eleven calls. No part of its cost is over a tenth. So I expected a layout that opens a whole scrape at once to win by far.

## Measuring

- A node reads a series seldom. The benchmarks now empty the caches before each scan, and their shard has files of three sizes.
- One build varied by 1.7 times from second to second, as neighbours came and went on the core. So the builds take turns on one core, a scan each, and the medians are compared.
  My first three comparisons, without that, said whatever I hoped.

## The race

The other design (958057f) keeps 32 scrapes of a source's counters in a *sheet*: a line for each series, and then a row of bytes for each scrape, with one checksum. It reads only the two rows
at the ends of a window, two series to a word. It gives the same bits as the store, by group. It has no selection, search, memory part or resets, and leaves out the 7% of buckets that do not fit a byte, so it is a bound.

| `sum by (job, le) (rate(x[3m2s]))`, ns a series | records | sheets | |
|---|---|---|---|
| buckets, 34 to a scrape, an hour at 15 s | 3,879 | 2,066 | 1.9 |
| counters, an hour | 2,731 | 1,681 | 1.6 |
| buckets, one step in a file | 649 | 71 | 9 |
| counters, one step | 852 | 151 | 5.6 |
| buckets, bytes a sample | 0.97; 0.87 in 0.1.0 | 1.34, before times and keys | |

Sheets take over half as much disk again as 0.1.0, where a fifth more is allowed, and a counter that seldom moves would take a whole byte a sample. Even this bound is under four times 0.1.0 over an hour. The first trial had shown eight
because it had two bytes a sample, no checksum, one group and a plain sum. Sheets do win for one step, but nearly all single steps are upkeep's, which now reads no file for them. I removed them.

## What was kept

| change | where it shows |
|---|---|
| A batch of series is found in all files at once, and its records are fetched ahead, each level of misses in a loop of its own | selective reads |
| A block in which no window begins or ends is not read, not even its times | `increase(x[1h])` at an instant |
| A counter is unpacked two numbers to a word, and never becomes floats. An idle one is not unpacked | about a seventh of an hour's time; a third for decimals, which divide only at window ends |
| Late samples move only their neighbours | they were slower than in 0.1.0, and are now faster |
| Retirees that are in no file yet have an index, and labels are fetched ahead | 3% and 2% of the nodes' CPU before, at ten times the queries. Only a full-size cluster showed them |
| [Scans that meet share their work](shared-scans.md) | first loads |

**The aims are missed.** Medians of 11 to 21 cold scans, as the gain over 0.1.0, with the builds taking turns:

| | before (2cb139d) | after (d0e635a) | aim |
|---|---|---|---|
| buckets and counters, an hour | 1.5 to 1.9 | 1.9 to 2.1 | 4 |
| decimal counters, an hour | 1.3 | 1.8 | 4 |
| gauges, an hour | 1.6 to 1.9 | the same | |
| one step, in memory | 1.7 to 2.5 | 1.4 to 2.4 | 8 |
| one step, across a checkpoint | 3.0 to 3.2 | 3.0 to 3.6 | 8 |
| one series of each scrape: an instant of `increase[1h]`; an hour of it | 0.9; 1.0 | 1.2; 1.1 | |
| no siblings: an hour; one step | 1.1 to 1.2; 0.8 to 0.9 | 1.0 to 1.4; 1.0 to 1.1 | 1 |
| sparse; stale again and again (an hour) | 1.1; 1.0 | 1.0; 1.0 | 1 |
| late samples: an hour; one step | 0.9; 1.2 | 1.3; 1.2 | 1 |
| a day of 4 s scrapes; of 2-minute ones; a week of those | 2.5; 4.1; 6.0 | 2.6; 5.4; 6.7 | 10 |

Cold caches and turns make the earlier gains smaller than [first reported](siblings.md). Fetching ahead gained nothing where record after record is read, so it is now left to the processor there.
The files of the benchmark's counters and buckets are 8 to 11% larger than in 0.1.0.

## What lost

| idea | what happened |
|---|---|
| Check a file once and remember it | With no checksums at all an hour took 3 to 17% less. That is the most it could gain, for serving a bit that flips later |
| Map files ahead, against page faults | They were under 1% of a scan on real processes, since the kernel maps large folios. What looked like faults in the profile was cache misses, at about 500 ns each when one depends on another |
| Add a class' changes before the rate's factor | Not built. It rounds otherwise than Prometheus in every order, so a summary and a scan would differ. It could save part of the fifth that scaling and adding take |
| Pick window ends in place of unpacking | A pick costs 2.4 ns, a number in a row 0.8 as a float and 0.45 as a count. A loop for each group was quicker for dense picks, and slower at coarse steps, where picks are used |
| Build floats' bits with integer arithmetic | No quicker than converting |
| A sum with four operations where the total is the larger, or one test for four steps | Within the noise |
| A coarser copy of window ends | Not built. A window may begin at any second, so a copy serves only some grids, and repeated ones have summaries |
| Vector instructions | Go 1.26 has them only behind an experiment flag |

What is left of an hour of buckets: unpacking 20%, rate 13, the sum 11, checksums 11, finding and opening 14, blocks' headers 5, times and windows 5, selection 4, and counters that restarted 7.

## Bytes

The test of a typical mix had been loosened from 1.5 to 1.55 bytes a sample when values became readable alone. That cost a random walk 1.6 bits, and bought long ranges and single steps. The bound is 1.5 again, by a hair (1.49999):
gauges no longer store a sum of drops, constants no sum, and columns no factor of 1. Fitting each line to the outer quarters of its group gained nothing.

## A day of history

The aim was a panel p99 within 1.5 times that with one hour. It ran at a tenth of full load on three nodes of one eight-core machine, seed 29, timed for three minutes. The older 24 hours had all their series,
but a scrape every two minutes (`--past 24h`): at 4 s they would not fit the disk.

| panel p99, ms | an hour | and a day | |
|---|---|---|---|
| 958057f, with `perf` recording during the day's run | 42.9 | 74.9 | 1.75 |
| 0492b81 | 53.9 | 66.5 | 1.23 |

The two runs with an hour differ by a quarter, so **met in one pair, and within the noise of missing**. The slowest panels were the same ones of an hour either way. In the first pair's profiles the largest additions were checkpoints and the collector, ahead of reads,
probably because the day had been loaded in eight minutes just before. Writes stalled too, with a p99 of 0.7 and 1.7 s against 0.2, which I did not trace.
