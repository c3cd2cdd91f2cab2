# Reading the series of one scrape together

## The problem

Loading samples was 23% of the nodes' CPU at full load, and the arithmetic on them 7%. Each series was found, checked and decoded in full, alone.
A trial that stored one scrape's counters side by side, with no resets, checksums, locks or selection, was 8 times faster over an hour and 10 to 40 times for one step.
The aims on the real store were 4 and 8 times, a tenth of the time for a day and a week, and at most a fifth more disk. **Only the disk aim is met in full.**

## The result

Old and new builds ran at once on one core of a machine with a load of 50 to 130, and CPU time was counted. Each cell is the gain in three runs.
`sum by (job, le)` over the benchmark's data, selection included.

| | an hour at 15 s | one step |
|---|---|---|
| `rate[1m]` of counters, 48 to a scrape | 1.9, 2.0, 1.5 | 3.5, 3.3, 2.7 |
| `rate[5m]` of counters | | 7.1, 3.9, 4.9 |
| `rate[1m]` of buckets | 2.5, 1.4, 1.6 | 2.0, 1.8, 2.4 |
| gauges, 2 to a scrape | 2.1, 2.0, 2.1 | 1.6, 1.9, 3.7 |
| `rate`, no siblings | 1.0, 1.1, 1.1 | 1.2, 1.0, 1.7 |
| sparse | 0.9, 1.0, 1.3 | 1.0, 1.3, 1.4 |
| stale again and again | 1.1, 1.0, 0.8 | 1.5, 1.5, 1.1 |
| late samples | 1.2, 0.6, 0.7; four later runs 1.4, 0.9, 1.0, 0.8 | 1.4, 1.4, 0.9 |

| with churn | `rate`, 700 steps | `increase[1d]`, hourly |
|---|---|---|
| a day of 4 s scrapes | 3.5, 2.6, 6.1 | 12, 11, 17 |
| a day of 2-minute scrapes | 4.5, 4.4, 4.0 | 18, 19, 28 |
| a week of them | 10, 8.1, 8.4 | 5.6, 2.9, 4.6 |

On a cluster of one shard with 1.1 million series in its week, the nodes' CPU for the day's panel fell from 1.7-2.0 s to 0.36-0.40 s (1.4 s the first time), and
for the week's from 9.6-11.9 s to 1.2-1.3 s. A node's files grew by 2.5%.

## Cohorts that nobody declares

The trial's layout needs a list of members. Placement leaves a source about three series of a metric on a shard, real senders spread one scrape over many
requests, and series join and leave all the time. A selective read would also check and fetch all its siblings' bytes. I did not build it, for those reasons.

Siblings share only a **timeline**, and values stay with their series. Files had that already. In memory, a series is the first n times of a timeline: the first
to get a new time adds it, and one that gets another time goes on in a copy, which those that do the same will find. So a missed scrape is no special case, and at worst each series has
its own times, as before. A reader compares a series' timelines with the last one's by number, and keeps times, windows and factors if they are the same.

## Values that can be read alone

Differences must be added up from the start of a block. A **direct** column has a line for each 32 values and stores the distance from it. A flag says that the block never
falls, so a rate needs two values a step, and the blocks inside a long window need only their headers.

| bytes a sample | constant | seldom moves | busy counter | pages | decimal gauge | noise |
|---|---|---|---|---|---|---|
| differences | 0.45 | 0.59 | 1.30 | 1.65 | 1.73 | 7.14 |
| direct | 0.44 | 0.68 | 1.51 | 1.83 | 1.75 | 7.21 |

A random walk strays from its line, which costs it 1.6 bits. The benchmark's counters stray less. What moves seldom and far keeps the old form. The new format only
adds flags and kinds, so the same code reads the old one, and there is no migration to go wrong.

In memory each chunk has one width, in bytes. That replaced the chain of records that was read backwards, which was 6% of a node.

Native histograms were two series in 440 and 14% of a node's CPU, nearly all in Prometheus' chunk decoder. A run of one layout is now a table of the same float columns (8f74e70):
465 to 85 ns a sample to load, 2,156 to 561 to pack, and 21 to 18 bytes. In memory they are still chunks, so their upkeep gains nothing.

## What each step gave

Single runs, counters, ns a series, the best pass of each. The old build gave 3,600 to 3,800 and 340 to 360.

| | an hour | one step of 1 m | of 5 m |
|---|---|---|---|
| shared timelines, direct columns, groups by class (d15f80e), on a busier machine | 2,700 | 235 | 570 |
| handles made just before the read, loads that overlap their misses | 2,000 | 102 | 345 |
| headers for inner blocks, code for each width (3552ff6) | 1,900 | 108 to 142 | 290 |

Searching all files side by side came last. It gave 1.25, 0.98 and 1.26 on a selective read of an hour.

## Why not more

- At 15 s steps over 4 s samples, half of all samples are window ends. Picking one costs about as much as unpacking three in a row, so an hour still unpacks everything. I had
  expected the picks to carry that case.
- The kernel and the compensated sum take 2.7 ns a step, which is the trial's whole cost. Unpacking adds 3, and checksums and headers 2.5. The profile is flat,
  and another factor of two needs vector instructions. Code for each width, which I expected to give a tenth, was within the noise.
- Half of one step is waiting for memory: two lines of the series, a chunk and the timeline. Go has no prefetch, so loads only overlap within a short loop.
- At 4 s a day is twenty blocks for a hundred steps, and each block costs about 150 ns to check and open. Less needs a coarser copy of the data.

## Streaming a selection

A 15-day query listed millions of retired series, with labels, before it read one. The hard part of streaming is that a series which came back is listed once for each life.
Each listing covers those before it. So catalogs are read newest first, and only series that overlap a catalog still to come are remembered: about those alive at one time.

A reader says which labels it needs. Series that agree on them get one class number, from the index or from the page's dictionary, and labels are built once for a class.
A retired series' handle carries its life, which spares the search of twenty files and the hundreds of steps that it never reached. That is most of the week's gain.

A free slot kept 172 bytes, since refs name slots. A table from slot to place makes that 4.
