# An import that had noticed a loss or a doubling exited with 0

**Found by** a model that reviewed the stated limits.

**How it showed.** A script that checks the exit code would go on to remove the old system. Each case had only a warning.

| case | now |
|---|---|
| a log's segment ends in zeros, and Prometheus has been restarted since | The rest is imported, and the exit code is 1. |
| a downsampled block that no raw ones cover | Likewise, unless it is marked for deletion or lies outside `--from` and `--to`. |
| a block with no `meta.json` | Likewise, unless it is marked, or other blocks name it as a source. |
| samples with no replica's name lie exactly midway between the cluster's | The import stops before it writes those blocks, and asks for `--label __replica__=`, with a name or with none. A restore has no such flag, so it stores them and exits with 1. |

**Cause.** Each was a choice for convenience.

**Not chosen.** Writing nothing if a block must be left out, as 0.5.0 did: a bucket whose raw blocks expire first could then be imported only in pieces. The ledger stays, so the run that follows is quick.
Asking about every doubt: scattered late samples, which are common, raise doubts too. Those keep their warning.

**Cost.** If exactly every second scrape was late, and the late block has been imported by itself, the other blocks need `--label __replica__=`.

**Tests.** `TestImportStoresAllOfALogThatEndsInZeros`, `TestABlockThatIsLeftOutFailsTheImportOnlyIfHistoryIsMissing`, `TestImportReadsWhatABucketHolds`, `TestAnImportAsksWhoseTheSamplesExactlyMidwayAre`.
