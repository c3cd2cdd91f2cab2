# A standby's backlog filled the nodes with series that had ended

**Found by** the fourth model that tested senders, as the worse form of [a backlog of short-lived series](backlog-of-short-jobs-refused.md).

**How it showed.** The writer, which was never cut off, got 400 for live series, and 50,796 of 588,000 samples were lost.

**Cause.** The backlog made retired series live again, and all its samples were left out. With no sample in memory, such a series showed no stale marker and no interval. So it counted as active for five minutes,
stayed for 15, and was not known to have come late.

**Fix.** The pair's state has the marker and the interval, from the stored samples. The count and the search for ended series take them from there, and a sample that is left out counts as a late arrival. There is no new state.

**Test.** `TestASeriesThatAStandbysBacklogRevivesHasEnded` in internal/store. In one run each of the finder's script, 382 samples were missing with only the quicker search for ended series, and none with this too.

**Cost.** The standby's backlog waits for room: it got 503 270 times, against 101.
