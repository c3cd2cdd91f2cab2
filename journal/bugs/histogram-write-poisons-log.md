# A write of 2.5 MB took every replica to gigabytes, at each replay

**Found by.** The model that tested stress.

**How it showed.** Gauge histograms of one bucket, with one of 250,000 buckets among every 120, and two of them sent again. All replicas passed 1.5 GiB, and did so again at each start. With 120 histograms that do not overlap, applying the entry took minutes.

**Cause.** Prometheus' chunk pads every histogram to the union of all layouts, and is written again whenever that grows. A sample that is not its series' newest made the store unpack five minutes of padded histograms. Gateways did not count spans at all.

**Fix.** A chunk ends before it has written 16 times the buckets that it was given, or holds 131,072 in all. Padding is dropped as each histogram is unpacked, and a wide table is unpacked a few rows at a time, so what b9c9931 padded is cheap to hold too. The window for late samples keeps a 64-bit digest of each histogram. Spans count toward the size of a write.

**Tests.** `TestHistogramsCostAboutTheirSizeWhateverTheirNeighbours`, `TestAResentHistogramDoesNotUnpackItsNeighbours` and `TestSpansCountTowardTheSizeOfAWrite`. `TestAClusterThatHistogramsCrashedStarts` opens folders that b9c9931 wrote and cannot run.

**Cost.** A series whose layout changes often has shorter chunks. A conflicting histogram with the same digest as the stored one would get 204 in place of 400; the stored one stays either way.
