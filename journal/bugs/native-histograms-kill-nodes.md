# Native histograms killed nodes well below the series limit

A model that tested nodes near their limit found it. Histograms of 20 buckets took nodes of 256 MiB to 168% of `--memory` at 65% of their limit. The runaway got 503 and never 400.

**Cause.** Each series' open chunk takes about 480 bytes, which nothing counted. A checkpoint freed them, the ceiling let more series in, and the next scrape allocated all again.

**Fix.** The chunk is part of the series' size, so the limit is true. Chunks beyond that [wait for room](../a-node-asks-before-it-grows.md), as when known series turn from floats to histograms.

**Tests.** `TestANodeCountsWhatEachKindOfTrafficTakes`, `TestSamplesInOrderWaitOnceTheyHaveTakenTheirRoom`, `TestTheChunksOfHistogramsLowerTheLimitAndBringNoCheckpoint`
