# At long intervals, a scrape that only the standby had was hidden

**Found by** a model that tested [the fix for half-hourly pairs](pair-half-hourly-doubled.md), which caused it.

**How it showed.** With scrapes every 30 minutes and 5 ms of jitter, the preferred replica missed one. In 13 of 40 series, no answer had it.

**Cause.** The standby's sample was paired with the preferred replica's next scrape. Only its own next sample ruled that out, and that lay milliseconds beyond the reach, or was missed too.

**Fix.** A lone sample yields only within half its interval, which the gap on either side tells. The reach is 10 s longer, so that it holds a gap of 30 minutes. The script now shows 40 of 40.

**Open.** Beyond 30 minutes no gap is in reach, and an hour is assumed. These two histories have the same 30 minutes around b's sample at 0.

| interval | a, in minutes | b's sample must be |
|---|---|---|
| 60 minutes | -35, 25 | hidden |
| 40 minutes | -55, 25, and it missed -15 | shown |

Undoing the first fix would be worse, since a healthy pair would then count every such scrape twice.

**Tests.** `TestAStandbyFillsAMissedScrapeAtLongIntervals`, `TestKnownAMissedScrapeEveryFortyMinutesCanStayUnfilled`.
