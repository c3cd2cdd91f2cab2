# A runaway metric passed the series limit behind a sender that was less late

**Found by** the model that tested the last changes to reads and to the series limit.

**How it showed.** With ten series 20 s behind and the runaway 60 s, the metric got 100,010 series, where it should get 31,108.

**Cause.** [The fix for late senders](lagging-runaway-passes-limit.md) judged the late series of a metric and job by the newest among them.

**Fix.** A new series is judged by the late series of its metric and job that were alive at the time of its first sample, if those are more. Later counts keep to that time while they are.

**Test.** `TestARunawayDoesNotHideBehindASenderThatIsLessLate`, which fails with that switched off. It replaces a test that only took a count, with no new series asking: a count alone cannot tell two senders from one backlog.

**What lost.** Counting all that arrives, and giving 503 where that is in doubt: a sender that is on time would be held back for as long as another stays behind.

**Cost.** A sort of each group's late series in a count, and 32 bytes for each until the next. Not timed.
