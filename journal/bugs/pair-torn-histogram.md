# A histogram's scrape mixed two replicas' buckets

**Found by** the model of senders in internal/store/dedup, beyond its default seeds. This is J20, and part of J54.

**How it showed.** In 112 of 24,000 worlds, part of a torn scrape was shown although another replica had all buckets. The test had left out deletions and long intervals.
With replicas in step at five minutes, a healthy standby's buckets showed while the preferred replica's were arriving.

**Causes and fixes.**

| cause | fix |
|---|---|
| The window of 260 s held no gap of five minutes, so a bucket that was on its way counted as missed. | It is 910 s. |
| The other replica needed a whole scrape on each side of the torn one. | One within half an interval is enough. |
| A hole passed for no hole if the next gap happened to equal it. | The next gap counts only where there is none before. |
| A replica's first scrape could not be torn. | It is, if another replica had the missing bucket before. |

**Cost.** A choice for a sparse histogram loads more samples.

**Tests.** `TestATornScrapeBesideASecondTroubleIsNotShown`, `TestAHistogramsBucketsAreFromOneScrape`, which now takes every world, and `TestAHealthyStandbyNeverShowsOnceBothHaveBegun`.

**Still open.** 23 worlds, in all of which a deletion has left parts of first scrapes. If a's first has two buckets, and b's first has three a moment later, the histogram may have gained a bucket.
`TestKnownATornFirstScrapePassesForFewerBuckets`.
