# A standby that was late once never got some of its series back

**Found by** the model of senders in internal/store/pair, in worlds 9,021 and 16,125, and in 47 more once [several standbys were queued](k7-pair-mixes-replicas.md).

**How it showed.** A target's series had different writers for good.

**Cause.** A standby that scrapes shortly before the writer has its sample queued, and the writer's next is taken first. The rule then found the standby more than an interval and 5 s behind.
That is excused, unless the replica is still waiting out an earlier lateness. So each scrape renewed the wait.

**Fix.** What the series has advanced while a sample was queued does not count as its replica's lateness. The queue already has that time, so there is no new state.

**Test.** `TestAStandbyThatWasLateOnceGetsAllItsSeriesBack`.

**Cost.** None.
