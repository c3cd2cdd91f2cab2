# An upgrade, a restore or an import changed answers over native histograms

**Found by** the model that tested upgrades against 0.2.0 and Prometheus.

**How it showed.** A sender always listed the same buckets, one of them empty. Over 40 idle series `sum(changes(h[11m]))` was 31 after an upgrade and 40 after a restore or an import, for 0.
A quantile of old samples went from -0.5 to 0.25.

**Cause.** [New samples kept their empty buckets](empty-buckets-dropped.md), but all that came from 0.2.0's files and backups or from Prometheus' blocks lost theirs, as possible padding.

**Fix.** Those samples keep the layout with which their writer returned them, less empty spans. Every new chunk lists its layouts, so one that lists none is a release's.
A merge stores what it read as the sender's layout, and so changes nothing. A table's bit and a backup's -0 had no use left.

**Tests.** `TestBlocksOfAReleaseKeepTheirEmptyBucketsThroughMerges`, `TestEmptyBucketsComeBackWhicheverBuildWroteThem` and `TestAnImportKeepsTheEmptyBucketsThatPrometheusReturns` fail without the fix.
The first two replace tests that demanded the dropping. The tester's script passes in place, by restore, by import and with each node down.

**Cost.** Three bytes for a chunk of compact histograms. What really was padding in old data counts again, as it did in 0.2.0, and [can differ by replica](released-padding-differs-by-replica.md).

**The fix broke `TestAClusterThatHistogramsCrashedStarts`.** 0.2.0 had padded 119 narrow samples to the width of one with 250,000 buckets, and a query over them got 422. A sample of an old chunk or table with over 4,096 empty buckets now loses them all, so a table has its bit for listed buckets again. [Restores and imports](load-keeps-wide-padding.md) have the same bound.
