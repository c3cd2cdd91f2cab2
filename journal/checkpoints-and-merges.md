# Cheaper checkpoints and merges

Local figures are from a 32-core virtual machine with a load of 35 to 95. "Before" is 18c4de80.

## The problem

Checkpoints and merges took 34% of the CPU of the estate's nodes. Of a checkpoint, 45% was the state: all labels were copied out and compressed every ten minutes, though 3% had changed.
Of a merge, a quarter was sorting and searching keys. The copy of the series held a shard's lock for 10 ms a million.

The floor of a checkpoint is about 240 ns a series: 100 to read 105 bytes and write 70, 85 to pack 21 samples, and 50 for its key. That of the merges is about 200 for each period,
since each sample is unpacked and packed about twice.

## What each step gave

`TestWhatFilesCost` with 200,000 series on one shard, seeds 101 to 103. For each seed all five builds shared one core. A checkpoint's time is the mean of seven.

| ns a series | a checkpoint | merges, for each period | opening |
|---|---|---|---|
| before | 1,280, 1,730, 1,320 | 840, 1,130, 740 | 2,220, 2,850, 2,550 |
| labels taken over, keys in the state, filters | 1,060, 1,410, 1,040 | **960, 1,180, 890** | 1,520, 1,980, 1,660 |
| catalogs as a stream | 970, 1,270, 960 | 830, 1,080, 810 | 1,450, 2,180, 1,730 |
| keys sorted and found by their hashes; tiles packed by columns | 710, 1,130, 670 | 470, 660, 430 | 1,510, 1,590, 1,950 |
| synced in pieces, compressed pages, opening with fewer misses | 720, 1,160, 760 | 520, 720, 460 | 1,280, 1,390, 1,740 |

Merges got dearer at first. They publish the state again, which is larger, and they build the filters. Full load's series (`BenchmarkNode`, likewise three times) went from 63, 37 and 58 ns a sample
to 55, 32 and 49 for checkpoints, and from 18, 10 and 16 to 13, 8 and 12 for merges. Their files grew from 1.162 to 1.178 bytes a sample.

On six machines the two took 9% of the nodes' CPU in a rollout with queries. On nine, with no merge due, checkpoints took 0.4 cores in all, or 5% of ingest.

**That is three times the floor, not twice.** By profiles, of 720 ns the state has about 190, packing and unpacking tiles 270, system calls 80 and the catalog 100.
A table's integers become floats, and the packer finds the integers again. Packing straight from the table would be the next step, and could save about 0.06 cores of the estate's.

## The state

| labels | |
|---|---|
| Write the node's own offsets, and the pairs that they name | Needs a new format, and the old writer beside it. |
| Give stored sets the offsets that they have in memory | A pair's stored offset can need more bytes than its offset in the dictionary. |
| **Copy the last state's frames, and add frames for new series** | A Zstandard decoder joins frames, so 0.5.0 reads it. A shard remembers where each set went, in about a byte a series. |

A state with nothing new takes 190 ns a series, and one that is written afresh 420. A deleted series' labels must leave the disk, so nothing is taken over after a deletion, or after a series has retired with no samples, which no later deletion would find.

**Wrong guess.** The first benchmark showed no gain at all. Labels cost little while a shard fits the cache, and its profile showed sorting and packing instead. Two builds on
different cores of this machine also differ by more than the gain.

Keys in the state [had been turned down](restart.md#not-built) for their size. They take it from 7 bytes a series to 17, in the bucket too, and save 30% of opening. We took that for the restart's target.

## The lock

| | |
|---|---|
| Copy on all cores | Still 10 ms and more for seven million, and only on an idle machine. |
| Copy beforehand, and work out from the frozen samples what has changed | A duplicate or a define changes a series and leaves no sample. |
| **Copy 4,096 slots at a time; an entry first sets aside those that it names** | kept |

In `TestWhatHoldsALargeShardUp` with five million series, no entry waited over 4 ms for a checkpoint. Two further passes left the lock with it: over limbo, and over all series for the tails.
A sample of a pair or of an OTLP sender can change series that it does not name, so such a shard still copies all at once.

The disk was a second lock. While a file of 300 MB was flushed, the log's syncs waited.

| the file is synced | at its end | every 8 MiB | every 2 MiB |
|---|---|---|---|
| the log's longest sync, ms; three runs | 175, 200, 133 | 69, 37, 32 | 4, 45, 4 |

## A merge's memory

A merge held every retired series with its labels, 800 bytes each, so [it was not allowed to grow](retiring-takes-memory.md#merges). It now copies rows from page to page, and finds a series' other listings by
[the key index](mapped-files.md#new-series). Only the label index needs all values at once. Its blocks may lie in any order, so it is built for one range of hashes after another, in as many passes as the memory needs.
What is left is 27 bytes a series.

Dropping the old bound nearly brought the danger back elsewhere. Deletions, repairs and the bucket's duplicates also loaded whole catalogs, and had been safe only because catalogs stayed small. They stream too now.

Four checkpoints of seven million series are over 1 GiB, so at a billion the largest shards would never have merged. Their limit now grows with their series, up to 3 GiB. That is tested only with hollow files.

## A restart

| 2 million series after 12 minutes, on four cores; three starts each, alternately | seconds | of CPU |
|---|---|---|
| before | 2.9, 2.2, 2.4 | 9.3, 7.4, 7.8 |
| after, with the changes to the write path of the same days | 2.1, 1.8, 1.8 | 6.7, 6.2, 5.9 |

On six machines, nodes of about 55 million series recovered in 19 and 24 s, where they had taken 35 and 43. That is about 4 s for 10 million. The machines were not the same.

There is no less log to replay. Opening and replaying now take about equal time, so half the period would save a quarter of a restart, and double the checkpoints for ever.
Reading a table before writing it made each new page fault twice, which was 8% of a start's faults.

## A day of churn

`TestWhatADayOfChurnCosts` with the slice `pods`, 44,000 series on four shards, one sample for each sweep, seed 77. About 210,000 series are born.

| hour | 3 | 7 | 11 | 17 | 21 | 25 |
|---|---|---|---|---|---|---|
| heap, bytes a live series: before | 246 | 291 | 295 | 304 | 316 | 313 |
| after | 208 | 252 | 255 | 265 | 280 | 276 |
| files | 12 | 24 | 12 | 24 | 36 | 24 |
| their bytes a live series: before | 426 | 959 | 1,154 | 1,791 | 2,280 | 2,468 |
| after | 402 | 897 | 971 | 1,538 | 1,987 | 2,058 |
| of those resident: before | 97 | 243 | 130 | 273 | 413 | 299 |
| after | 50 | 138 | 68 | 162 | 256 | 165 |
| upkeep, seconds of CPU in two hours: before | 4.0 | 3.9 | 4.5 | 3.9 | 3.3 | 3.3 |
| after | 2.5 | 2.4 | 3.1 | 2.0 | 2.0 | 1.9 |

These are single runs. Applying and look-ups stayed level, and the resident pages are the look-ups'. A run in between had 335 bytes of heap at the end, and its profile showed two compressors that each
kept their last output alive. They are now let go. Other work on the heap is in the later build too.

The heap rises at first, since new siblings get scattered slots and their strips then list those. In two longer runs of that build in between, it stopped: this slice had 346, 375, 353 and 369 bytes at hours 5, 13, 21 and 29,
and the whole mix 213, 223, 225 and 225. Slots decide refs, so giving siblings neighbouring ones would change every replica's results.
