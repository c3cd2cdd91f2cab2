# A standby half an interval away left a hole unfilled

**Found by** the model of senders in internal/store/dedup, whose check excused most such holes.

**How it showed.** `up` lacked a scrape that the standby had.

**Cause.** A hole of one scrape then has two of the standby's samples, each half an interval from one end. A few milliseconds of jitter put both just too near.

**Fix.** Of two such samples, the one with more room is shown. Moving the threshold would only have moved the fault to another offset.

**Cost.** That sample can be up to a hundredth short of half an interval from the preferred replica's.

**Tests.** `TestAStandbyHalfAnIntervalAwayFillsAHole` and `TestAScrapeHalfAnIntervalFromARefutedFailureIsShown`. `TestUpShowsEveryTrueOutageAndNoFalseOne` has lost its excuse.
