# A runaway metric passes the series limit behind a sender that is less late

**Found by** the model that tested the last changes to reads and to the series limit.

**How it showed.** With ten series 20 s behind and the runaway 60 s, the metric got 100,010 series, where it should get 31,108.

**Cause.** [The fix for late senders](lagging-runaway-passes-limit.md) judges the late series of a metric and job by the newest among them.

**Open.** Judging by arrival alone would refuse the samples of a backlog in which series came and went.

**Test.** `TestKnownARunawayHidesBehindAnotherLateSender`.
