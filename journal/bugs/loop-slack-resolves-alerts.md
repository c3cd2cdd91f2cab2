# An alert on a series that was recorded from `ALERTS` sent a false all-clear in each interval

**Found by** a model that tested the changes to rules. A rule recorded `count(ALERTS)` every 5 minutes, and an alert read that.

**Cause.** The two are a loop, so the alert could pass a sample that was up to 2 s older than its time. The one before was out of the lookback.

**Fix.** If either interval is 10 s or more, the rules take strict turns. Two shorter ones keep the slack, since strict turns would fall behind. **That stays open.**

**Tests.** `TestAlertsInALoopWithARuleThatCountsAlertsMissNoneOfItsSamples` and `TestKnownAlertsInALoopOfShortIntervalsCanMissASample`.
