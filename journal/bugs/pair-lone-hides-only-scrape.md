# At long intervals, a scrape that only the standby had was hidden

**Found by** a model that tested [the fix for half-hourly pairs](pair-half-hourly-doubled.md), which caused it.

**How it showed.** With scrapes every 30 minutes and 5 ms of jitter, the preferred replica missed one. In 13 of 40 series, no answer had it.

**Cause.** The standby's sample was paired with the preferred replica's next scrape. Only its own next sample ruled that out, and that lay milliseconds beyond the reach, or was missed too.

**Fix.** A lone sample yields only within half its interval, which the gap on either side tells. The reach now holds a gap of an hour. The script now shows 40 of 40.

**A miss.** A reach of 30 minutes and 10 s passed the script, but not intervals between that and an hour. These two histories have the same 30 minutes around b's sample at 0.

| interval | a, in minutes | b's sample must be |
|---|---|---|
| 60 minutes | -35, 25 | hidden |
| 40 minutes | -55, 25, and it missed -15 | shown |

**Cost.** A late write of a pair reads and invalidates up to twice the range, and an answer can change within an hour of the retention floor, not 30 minutes.
A backlog of 21 minutes took 21.7 µs a sample against 23.4, in one run each. A longer one, where the reach matters more, was not measured.
The search for delayed markers has its own shorter reach, so the time from which copies must agree stays that of 0.4.0.

**Test.** `TestAStandbyFillsAMissedScrapeAtLongIntervals`.
