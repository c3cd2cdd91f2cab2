# How blocks are packed

The exact path spends most of its time decoding, and disk is compared with VictoriaMetrics, which may round values. We may not.
Timings are from a shared machine (load average about 40) and good to perhaps 30%; sizes are exact.

## The race

Block bodies of 256 samples, 4 s apart with 0 to 7 ms of jitter. The mix is 25% constants, 20% counters that seldom move, 25% busy
counters, 15% decimal gauges, and 5% each of summed hundredths, memory in pages, and noise. Every rival was checked to give the same bits
back. They are in dc7937f, and were removed in 85e5f98.

| encoding | bytes a sample | constant | counter | decimal gauge | noise | load, ns | pack, ns |
|---|---|---|---|---|---|---|---|
| decimal integers, bit-packed in groups of 32 | **1.37** | 0.50 | 1.32 | 1.71 | 6.98 | **4.2** | **27** |
| Prometheus XOR | 4.24 | 2.06 | 4.00 | 8.53 | 8.55 | 23 | 54 |
| Prometheus XOR2 | 5.74 | 3.59 | 5.51 | 9.98 | 10.09 | 38 | 49 |
| decimal integers, varint differences, zstd | 2.45 | 1.17 | 3.01 | 2.79 | 8.29 | 14 | 115 |
| the same in blocks of 4,096 | 2.07 | 1.01 | 2.09 | 2.66 | 8.16 | 14 | 54 |

The last two are our sketch of VictoriaMetrics' method, not its code. Jitter decides much of this. Differences of differences amplify
it, while the distance from a straight line takes just the jitter's three bits. The data has no repeating patterns, which zstd would
have found.

Groups of 16, 32 and 64 gave 1.58, 1.48 and 1.42 bytes with headers, at speeds within the noise. We kept 32: the test data has no counter
resets or missed scrapes, and each of those widens a whole group.

A value such as 0.30000000000000004 is no decimal, and senders that add up hundredths make many. Storing the difference in bits from the
nearest decimal as a second column keeps such a series at 2.0 bytes, where raw bits take about 7.

## The wrong guess

We tuned for uniform jitter. Twelve hours of the Harborline workload then took 2.25 bytes a sample, and 0.81 of that was timestamps.
Its scrapes are mostly on schedule, as Prometheus' are, so a few late ones set the width for all. A group may now be a bitmap and only
the numbers that differ from its base (e978d3b). With a quarter of scrapes late, the mix fell from 1.73 to 1.41 bytes, for 14% slower
loads and 45% slower packing. A day of the workload, partly compacted, takes 1.88.

That misses the aim of 1.5. About 0.7 of it is the 11% of samples that are floats with 52 bits of noise, which no exact encoding can
shrink. Decoding also misses its aim of 1 to 2 ns: it takes 2.3 to 5.7 on this machine, in scalar Go.
