# Tiles: siblings side by side in files

## The problem

An hour of `rate` cost 2 to 3.5 µs a series, in a flat profile: each series had its own look-up, headers, checksum and scalar unpacking. A trial that put 32 scrapes of 16
siblings in a tile took 0.37 µs. It had only small whole numbers, complete scrapes and AVX-512. [The last attempt](siblings.md) had turned tiles down, since placement scattered
siblings and real senders split scrapes. Placement now keeps a source whole, and this is how the rest was met. [Reading](lanes.md) has its own entry.

## Choices

| question | chosen | what else was weighed |
|---|---|---|
| What is a row? | 16 floats. Decimals, factors and counters above 2^32 are then the codec's business alone: a lane is a 32-bit distance from a 64-bit first value | The trial's `uint32` rows unpack about twice as fast, but every kernel would need a twin for gauges and decimals |
| What of values that do not fit? | A lane may be a *column*, an ordinary block body inside the tile, chosen afresh for each tile. The strip stays lined up | Moving the series to a record would change lanes from file to file. 64-bit vector lanes came to about twice the instructions a row, on paper |
| Do rows start on a byte? | Only if a lane is over 18 bits wide. Otherwise a second shift takes the row's offset | Padding costs 3.5 bits a row. Strips average four or five lanes, so that is up to a quarter of a narrow strip of counters |
| A width for each tile or for each 32 rows? | For each 32. Widths, bases and rises are themselves rows, unpacked by the same code | The trial's 5 bytes a lane and group cost a constant 0.16 bytes a sample. Here it takes 2 to 7 bytes a tile |
| Missing samples and stale markers | Runs of rows with two masks. The cell repeats the value before, so lines, widths and "never falls" are not disturbed | A special value in the cell would take a bit pattern from floats, and widen the group |
| Who assigns lanes? | Memory, by birth. Files copy it, and a merge follows its newest input. Readers check by key, and gather where lanes differ | Key order needs no state, but one new series shifts every later lane, and `le` would be in another lane for each pod |
| How does a reader know a strip is its own? | The strip lists 80 bits of each key, so one search serves 16 series | That is 10 more bytes a series and file. A 32-bit check is no proof, and ranks in the table would have to be patched after a merge drops a series |
| What does memory hand over? | Rows | Packed tiles would fix the file's tiles at memory's size. Packing rows takes about 7 ns a sample for whole numbers and 13 for decimals, in scalar Go |

A checkpoint can fall inside a split scrape, so two files can have the same time with different lanes. A merge overlays such rows. It takes a series out of its strip if over
an eighth of its times fall between the others'.

## The result

`BenchmarkFleet` with selection and cold caches, ns a series, old and new alternately. The machine had a load of 40 to 100 on 32 cores. This is tiles together with
the new memory, selection and kernels.

| | before | after | by the medians |
|---|---|---|---|
| an hour of `rate[1m]`, buckets | 3,261, 3,390, 2,832 | 668, 1,141, 873 | 3.7 |
| counters | 3,578, 2,286, 3,062 | 738, 948, 826 | 3.7 |
| seconds, which are decimals | 3,430, 3,545, 3,903 | 662, 977, 655 | 5.4 |
| gauges, two to a scrape | 3,720, 3,547, 4,174 | 1,259, 1,505, 1,874 | 2.5 |
| one step of `rate[1m]`, buckets | 301, 228, 170 | 56, 78, 54 | 4.1 |
| counters | 256, 244, 250 | 67, 63, 43 | 4.0 |
| one step of `rate[5m]`, buckets | 524, 374, 357 | 194, 191, 276 | 1.9 |
| counters | 312, 549, 513 | 181, 165, 165 | 3.1 |
| one series of each strip, `increase[1h]`, one step | 5,150, 4,710, 5,702 | 10,026, 7,172, 6,903 | **0.7** |
| the same, an hour | 13,481, 12,717, 9,399 | 13,011, 12,616, 20,187 | 1.0 |
| no siblings, an hour | 8,286, 6,868, 11,474 | 7,864, 9,592, 9,984 | 0.9 |
| bytes a sample: buckets, counters, seconds, gauges | 0.956, 0.700, 1.134, 0.669 | 0.871, 0.625, 1.092, 0.642 | |

**The aim of five times over an hour is missed** but for decimals. The profile is flat again: unpacking rows is a tenth of it, and headers, checksums, look-ups and times together
about a quarter.

A real Prometheus with seven queues wrote to three nodes that checkpointed every 9 s, through a restart of its exporter. All 705,000 raw samples and 276,000 points of nine range
queries equalled its own.

## What each later step gave

By `perf`, in ns a series for an hour of counters, where the whole was 1,100 to 1,500. Single runs, whose totals differ by a fifth from noise alone.

| step | before | after |
|---|---|---|
| AVX-512 for rows of over eight lanes, in a warm tile | 720 ns a tile | 330 |
| integers of known sizes in the header, for varints, in a warm tile | 360 ns a tile | 190 |
| prefetch instructions for directories, headers and bodies, where loads had touched guessed places: waits in `warm`, `Header` and the checksum | 176 | 90 |
| XXH3 for CRC-32C, which Go computes slowly below a few kB: 23 ns for 66 at 1,200 bytes | 76 | 31 |
| the tables' pitches stored, and their widths taken apart in vector code | 69 | 37 |
| one pass over a strip's keys | 31 | under 7 |
| a prefetch in each step of the binary search | 56 | 30 |
| fences for that search: one look-up in a cold table | 1,030 to 1,270 ns | 710 to 880 |

## What failed

- **Joining tiles up to 192 rows** (f2145a1f, undone in 424fc3e2). Ten minutes at 4 s are 150 rows, so every checkpoint's tile was packed again. Compaction took 21 ns a sample where records took 6, with the old placement.
  Copying takes 7, with the new one. By the profile reads would gain about 3%.
- **A loop for each group when picking from a column.** It had fewer instructions and the same time, probably since each group's end is a mispredicted branch.
- I expected 100 ns to open a tile and under 3 ns a row with AVX2. On this machine they were 360 and 5.
- A strip of three small counters over 100 rows is slightly larger than their records. Its keys cost more than its shared headers save.

## What is left

Reading one lane still checks all 16 lanes' bytes and walks their header. Opening headers is 2.8% of a node at full load, and packing 3%; both are scalar. Noisy floats, such as a
histogram's `_sum`, and distances over 25 bits are columns, and are no faster than before.
