# A faster exact path

## The problem

The slowest 1% of panels are first loads of wide rates and histogram quantiles, which cost 6 to 7 µs a series and hour
(`kernels.md`). The aim was two to four times faster. **That aim is not met.** A one-hour scan of the benchmark's data takes 1.4 to
1.7 times less CPU, and a whole query on a cluster 1.1 to 1.7 times less time. An instant scan is no faster, and nor is one of series
that all have their own timestamps.

A node's profile under wide queries was flat: unpacking 23%, the rate kernel 19%, the head 9%, adding to groups 5%, and nothing else
over 5%. So I looked for work to leave out. About half depends on timestamps alone, and the series of one scrape have the same.

## Measuring

The machine's load was 45 to 220 on 32 cores, and one binary's time moved by a factor of two. Builds on neighbouring cores disagreed
about the sign of a 10% change. What worked was to run all builds at once **on one core** and count CPU time: they take turns every few
milliseconds, and meet the same disturbances. Ratios on the largest case then repeated within 5%, though instants still moved by 30%.
The absolute times are about 1.4 times those of `kernels.md`.

`BenchmarkHour` gives every series its own timestamps, which no scraper does. `BenchmarkFleet` writes one shard of the benchmark's world.

| `sum by (job, le)`, µs a series, two rounds | before | after | and `le` left out of placement |
|---|---|---|---|
| `rate` of buckets, an hour at 15 s | 9.0, 8.8 | 5.5, 5.3 | 5.3, 5.2 |
| `irate` of buckets | 8.1, 10.5 | 5.4, 6.6 | 5.4, 6.9 |
| `rate` of counters | 8.3, 8.2 | 4.8, 4.7 | 4.8, 4.7 |
| gauges | 6.8, 10.3 | 5.0, 6.5 | 5.1, 6.5 |
| `rate` of buckets, an instant | 0.70, 0.96 | 0.72, 0.95 | 0.75, 1.1 |
| gauges, an instant | 0.42, 0.67 | 0.55, 0.61 | 0.55, 0.61 |

The benchmark spreads those metrics over 16, 4 and 1 shards, to have enough series. A wider spread leaves fewer of a source's series on
a shard, and less to share.

Three nodes and a gateway on 8 cores, at `--scale 0.03`, with `exact=true`. The clusters took turns, each on its own hour of data. The
later build had `le` left out, and also other work of that half hour, such as giving back mapped pages. Medians of seven, in ms:

| query | before | after |
|---|---|---|
| quantile by job, 84,000 series, 15 s | 163, 136 | 105, 113 |
| quantile of all, 60 s | 92, 76 | 63, 70 |
| error ratio, 42,000 series | 86, 78 | 73, 64 |
| quantile by instance, 6 MB of answer | 507, 477 | 337, 405 |
| quantile by job, an instant | 34, 32 | 20, 26 |

Such a query does use every node and nearly every core: one node of the three ran at 2.1 cores of the 8.

## What was kept

- **Sharing by comparing** (aa43dee). The decoder keeps the last series' times, and reuses a block's if its encoded bytes are equal. The
  kernel keeps the last windows and rate factors, and reuses them if all times are equal. Nothing trusts a label or a hash, so sharing cannot
  change an answer, and every block's checksum is still checked. Comparing and copying cost about 6% of what is left.
- **No search for resets** where a header rules them out. A zero sum of resets is no proof alone: drops from 5 and from -5 cancel, and a
  drop from 0 adds nothing. The block must also start at its minimum, not below zero, and hold only plain decimals.
- **Converting to float while unpacking.** Without sharing, that took whole numbers from 2.4-3.3 to 2.0-2.9 ns a sample at best, and
  decimals nowhere.
- **One branch in the head** for changed and unchanged values. A slow counter used to mispredict. It was not measured alone.
- **Prefetching labels and head chunks** for 16 series side by side (7ddf416): 3 to 9% on hours. It gave nothing on instants, which
  already run in the order of memory.
- **Merging and packing on several cores** (5b92d56). With a group for each instance and bucket, a node spent about 85 ms merging and
  encoding on one core. That query went from 440 to 320 ms, in one pair of runs.

## The order of series decides it

All of the sharing gave nothing at first, since a scan ran in the files' order, which was a hash. These are from neighbouring cores, so
read each row by itself. `rate` of buckets, µs a series. The losers were never landed.

| old code | files' order | order of birth | key from all labels but `le` | key from `job` and `instance` |
|---|---|---|---|---|
| 11.3 | 10.2 | 9.1 | 7.3 | |
| 10.8 | | 8.7 | 6.8 | |
| 9.8 | | | 6.5 | 5.8 |

In order of birth, 25% of the time went to cache misses in finding records. With a histogram's buckets together in the file, 13% went
to misses in the table of groups. With a job together, and in it an instance, files, times and groups are all met in turn, and plain
counters gain too (8.7 to 6.2 µs). Among a source's buckets the order is that of birth, which helps a source that is huge.

**The price is 16 bits of the key** (d0b4fc5). It keeps 80 bits of SHA-256, where it had 96. Hitting another sender's retired series
takes 2^80 work, and merging two of one's own 2^40. Live series are still compared by their labels. A longer key would have cost memory
and disk for every series.

## What did not work

- **Interpolation search** in a file's table. In nearly sorted order, bisection finds its lines in the cache: 6.8 against 7.2 µs.
- **Prefetching records** of 16 series in each file: between 2% faster and 4% slower.
- **Leaving `le` out of placement** was meant to be the main gain, with twelve series to each set of times. On the largest histogram
  it adds 0 to 6%, because a source already has several buckets on a shard. Small histograms should gain more, which I did not measure.

## Not tried

- Decoding only windows' edges. At 15 s steps over 4 s samples, half of all samples are edges. At steps of a minute or more it might
  save part of the 20% that unpacking values takes.
- Postings for retired series. By the old figure they cost a narrow query on the largest metric about 2 ms at a tenth of full load.
- The gateway merges, finishes and takes quantiles on one core, which is about 170 ms of the query by instance.
- An instant's time goes to labels and finding the group (25 to 45%) and to the head (10 to 25%).

What is left of a scan is flat again: unpacking values 20%, checksums and their cache misses 8 to 11%, the kernel 12%, the head 9%,
adding to groups 6%. Another factor of two probably needs vector instructions, which Go offers only as an experiment or in assembly.
