# Histories of a pair that have the same samples

**Found by** the models that tested senders and clients, and the one that checked the strictness of tests. This has J21 and J22.

Remote write carries no interval, and no word that a sender has died. The choice among replicas must be a function of the stored samples.
In each row, a series has the same samples in two histories, and the promises ask for different answers. So no choice from that series' samples gives both.
We keep the answer for the healthy pair, which is the common one.

| samples, in seconds | healthy history | the other | test |
|---|---|---|---|
| a: …, −15, 0. b: …, −1, 14. Scrapes take 8 s. | It is 22 s, and a's 15 is on its way. b's 14 must be hidden. | It is 41 s, a is dead, and b's 29 is in a batch. b's 14 must show, or the newest is over 40 s old. | `TestKnownATakeoverOfSlowTargetsTakesOverTwoIntervalsAndTenSeconds` |
| a: 0, 15, 30. b: 1, 16, 31, 46. | a's 45 is on its way. | Both have stopped, and b's 46 must show. | `TestKnownTheLastScrapeOfAPairThatHasStoppedCanStayHidden` |
| `up` of a: 1 at 0, 0 at 15. Of b: 1 at 1. | b's 1 of 16 is on its way, and the 0 is false. | b is dead, and the 0 is true. | `TestKnownATrueZeroWaitsForAReplicaThatHasJustDied` |
| a: 0. b: 40. | One scrape at an interval of a minute. | Two at 15 s. | `TestKnownTwoReplicasOnlySamplesPassForOneScrape` |
| The target's own times. a: 0, 14, 43. b: 0, 14, 31, 43. | a scraped at 15, 30 and 45. | a scraped at 17 and 47, and missed 32. | `TestKnownATargetsOwnTimestampsPassForMissedScrapes` |
| a: 0, 4, 8. b: 2, 6, 10. | The interval is 4 s. | It is 2 s, and each misses every other scrape. | `TestKnownANewIntervalAndMissedScrapesCanBeMistaken` |
| One exemplar of a at 10, and an equal one of b at 17. | One event, to which its target gave no time. | Two events of one trace. | `TestKnownTwoEqualExemplarsOfAPairCountAsOne` |
| `up` of a: 1 every minute up to 540. Of b: 1 up to 560, and 0 at 620. | a's scrape of 600 takes 40 s, and the 0 is false. | a has died with the target, and the 0 is true. | `TestKnownAStandbysFirstFailureShowsBesideASlowScrape` |
| a: X up to 120, a failure or a restart at 135, and Y at 150. b: X up to 144. | The target has gained Y, and a's X of 150 is in a later request. | Y has replaced X. | `TestKnownAChangeJustAfterAFaultShowsBothSeriesUntilTheOthersScrape` |
| a's first scrape has two buckets, and b's, a moment later, three. | The histogram has gained one. | a's scrape is torn. | `TestKnownATornFirstScrapePassesForFewerBuckets` |

The target's `up` would tell the interval in the fourth row, and the missed scrape in the fifth. It is mostly on another shard, and reading it from there has not been tried.
In the other rows `up` is alike too.

## The reach

A healthy standby's sample can lie half an interval from each of the preferred replica's. Within any shorter reach it is the series' only sample, like one of a series that only the standby has.
The first must be hidden and the second shown. So a reach of R counts some scrapes twice at every interval over 2R.

0.4.0 promised a reach of 20 minutes, and each scrape once. Both cannot hold at intervals over 40 minutes, and jobs that run hourly exist. We keep each scrape once, with a reach of 61 minutes,
which also tells a missed hourly scrape from a longer interval. No finite reach serves every interval: `TestKnownScrapesOverAnHourApartCanCountTwice`.
Each hour more would be loaded for every choice of a sparse series, rewritten by every backlog, and chosen again above the retention floor.

## A lead that was no bug

`agreedFrom` in internal/store has a margin of 3,510 s above the horizon, which is less than that reach. But copies must agree only on a series' newest time, and only a delayed marker moves that.
It depends on the samples within 1,170 s, which `TestNothingBeyondDelayedReachMovesASeriesEnd` now checks. In 100,000 random series, today's function put that marker where 0.4.0's does.
