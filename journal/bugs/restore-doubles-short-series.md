# A restore of a cluster's own backup doubled series with few replaced scrapes

**Found by** the model that tested imports and restores. [Moving only replaced series](restore-hides-own-tenants-samples.md) caused it.

**How it showed.** After a backup, a metric was replaced by scrapes that were 4 s later. After the restore, 20 series with one scrape each showed 40 samples.

**Cause.** Only series with evidence of their own followed the stream's move, and so few scrapes give none.

**Fix.** A series also follows if the cluster lacks one of its times and has another less than an interval from it.

**Test.** `TestSeriesWithOneReplacedScrapeFollowTheirStream`. Its first form met [another bug](restore-misses-replaced-series.md).
