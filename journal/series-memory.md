# A series' memory, and a day of churn

Local figures are from four cores of a 32-core virtual machine with a load of 30 to 80, where equal work varies by a third. Sizes repeat. "Before" is 44e84a30.
Figures at full size are from [the runs on nine machines](where-the-time-goes.md).

## The problem

A node of the estate had 224 to 236 bytes of live heap for each series, and 385 resident, where the floor is 70. A heap profile of one node with 5 million series and 1,024 shards said where.

| bytes a series | before | after, with 3 million | what changed |
|---|---|---|---|
| the series' records | 86 | 60 | siblings share a cohort |
| labels | 48 | 12 | one dictionary for the node |
| samples and tracks | 42 | 31 | tracks of 16 bytes, and fewer spare rows |
| the table of keys | 10.5 | 5.4 | tags, so it can be 85% full |
| strips, tables' heads and lists of slots | 21 | 22 | |

We had expected the labels to take 17, as on the earlier workload. A container's cgroup, id and image are 300 bytes, and a pod's series lie on dozens of shards, each of which kept its own copy.
At full size the labels take 25 and the samples 38, shortly after a load of history.

## The records

| layout | bytes, with nine series to a strip | why not |
|---|---|---|
| one record of 64, with source and birth in the strip | 68 | Saves too little. |
| one record of 48, with generation and metric in a cohort | 52 | Each sample would miss the cache once more. |
| the strip as the cohort, and a map of exceptions | 55 | A status code that appears later, or a late sample, would cost 50 bytes in a map. |
| **32 for writes, 20 of identity, 3 of counts, and a shared cohort** | **59** | kept |

The first three are arithmetic, and were not built. A cohort is copied when one member's oldest time changes, and counts its members, since a backfill that goes backwards would otherwise leave one behind at each sample.
A write needs the metric's number, for which the 32 bytes have only 16 bits. Beyond 65,535 metrics in a shard it visits the cohort.

We kept the list from slots to records, at 4.5 bytes. Without it a runaway would leave its pages held by a few survivors. Nothing went off the Go heap:
a checkpoint and a selection read labels with no lock, and only the collector knows when they are done.

## The dictionary

Pairs are in chunks that only grow, behind 64 locks. Nothing is removed. The node begins another dictionary when a third of the series have gone or it has grown by half, and each shard moves at its next sweep.
A checkpoint keeps its format, so 0.5.0 reads it: the shard's pairs are copied out for each one. That makes a checkpoint about 12% slower, and leaves out the labels of deleted series for free.

The first version took all bytes for possible garbage once any series had retired. So ten minutes after a start, every shard renewed its labels under its lock for nothing.

## What each step gave

`TestWhatTheEstateCosts` with `-estate-scale 0.005`, seed 1, one run each.

| | heap | applying, ns a sample | a new series with two samples, µs | opening, µs |
|---|---|---|---|---|
| before | 242 | 163 | 7.5 | 5.6 |
| records, dictionary and keys | 176 | 162 | 5.3 | 3.5 |
| tracks, spare rows, and a quicker reader | 162 | 156 | 5.3 | 2.5 |

Decoding defines without building label sets then took a new series with one sample from 4.3 to 3.5 µs. Seed 7, with both builds running at once, three times:

| | heap | applying | a new series | a checkpoint, µs a series | opening |
|---|---|---|---|---|---|
| before | 253 | 170, 159, 170 | 6.9, 6.4, 6.6 | 2.2 to 2.7 | 4.8, 6.1, 5.8 |
| after | 164 | 172, 161, 177 | 4.8, 4.0, 4.0 | 2.3 to 2.9 | 1.9, 2.7, 2.6 |

At full size, before the changes to sweeps, the collector and the log's index, the cluster had 260 anonymous bytes for each series and copy, and 53 of mapped files.

So the heap fell by a third, not by half, and a new series misses its 3 µs. A third of that is finding the pairs that differ from a sibling's, and an eighth is SHA-256.
Series with no siblings gain nothing: `BenchmarkSiblings/1` has 570 bytes against 566, and `/16` 284 against 328. That benchmark's time for lone series rose by a tenth, most of it in another change's prefetching.

A track names its first row and its last fall in a byte each. A lane that begins after row 255 goes to another table, and one that falls there is taken to fall anywhere. Only scrapes every second or two, and loads of history, have such tables.

## Rollouts

A retired series cost three times a live one until the next checkpoint, since it kept its labels as a string. It now keeps a reference, and takes about 150 bytes.

We first meant to retire every series soon after its stale marker. But a target that is down for three minutes has markers too, and its return makes every summary of it start over, in the midst of an incident.
So marked series give way only in a shard that has grown. Retiring frees nothing by itself, so a checkpoint follows once one series in seven is retired.

| one node with 128 shards and 3.1 million series, a third replaced in five minutes; one run each | before | after |
|---|---|---|
| most live series, millions | 4.13 | 3.67 |
| live series 8 minutes after it began | 4.13 | 3.12 |
| anonymous MB: beforehand; at most; after 8 minutes | 868; 1,161; 1,157 | 660; 1,041; 862 |
| mapped files after 8 minutes, MB | 88 | 199 |
| checkpoints in those minutes | 110 | 215 |

The later build also has the primaries' keys, which take 36 bytes a series on a lone node and a third of that with three copies. So the peak is a tenth lower, and passes sooner. As a share of the memory beforehand it is higher: 1.6 against 1.3.
The further checkpoints cost CPU, and bring merges forward. Eight minutes on, the arrays still had room for the peak, and the collector more room than beforehand.
An earlier run with 1,024 shards had peaked above the old build, at 1.53 GB against 1.28. Its log index took 28 bytes a series, and has since been halved.

## Sweeps

A write waits for its slowest shard, and at full size the largest have 4 million series. A sweep compacted every array and rebuilt the table of keys. It now moves the last records into the holes, and leaves dead cells in the table until that is full.

| a shard of a million series, ms under the lock | before | after |
|---|---|---|
| six sweeps that retire 5,000 to 32,000 | 132, 98, 151, 134, 122, 203 | 68, 19, 30, 22, 62, 51 |

The slow ones of the later build trimmed arrays that had just grown by an eighth, which they no longer do. Still under the lock, for a million series: a checkpoint's copy (about 10 ms), an array's growth (about 40 ms), and the renewal of labels every two hours.

## The collector

With few pointers a collection is cheap, so the least room went from a tenth of the heap to a twenty-fifth. It did not matter at full size, where the room followed the cost and was 11%: over half of the heap's objects were retired series, which are now one array for each sweep.
The runtime also keeps free pages up to a tenth beyond its goal, so they are given back at most every five minutes. Neither change was measured by itself.

Keeping a checkpoint's buffers for the next was written and dropped. Each would grow to the largest shard's size and stay, which is about 10 bytes a series, to save a tenth of the garbage.

## A day of churn

`TestWhatADayOfChurnCosts`, with 100,000 series on 16 shards, one sample for each sweep, and 15 days' retention. About 450,000 series are born. Both kinds of index are in use.

| hour | 3 | 7 | 11 | 17 | 25 |
|---|---|---|---|---|---|
| heap a live series, before | 223 | 230 | 232 | 246 | 248 |
| after | 146 | 147 | 154 | 150 | 146 |
| files | 48 | 96 | 48 | 96 | 96 |
| two look-ups of a pod's last hour, ms | 3.2 | 3.6 | 2.7 | 2.7 | 2.9 |

We expected a leak and found none. Before, the heap rose by a tenth over the day, and so it did with the new records (143 to 166). The last build does not, and we did not find out why.
Files grow with the history until retention is reached, and are level from then on.

One cost does grow: a new series is looked for in every file, at about 0.5 µs each. That is 2.5 µs in the first day, and it maps the files' tables of keys, which count as resident.
A filter of retired keys would take 70 bytes a live series over 15 days. Asking each catalog's label index once for a new pod would do, and was not built.
