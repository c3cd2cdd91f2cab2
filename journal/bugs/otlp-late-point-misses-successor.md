# A late OTLP point from before a change of promoted attributes was not ended

**Found by** two models, which checked a record of requests and the manual's doubtful promises.

**How it showed.** A series counted beside its successor for five minutes, in history. That happened if the successor had retired, if its first sample was a stale marker, or if the time was past the local retention.

**Causes.** The gateway looked for a successor only if a shard had it live. It looked with a range selector, which leaves out markers. And a shard judged an end only by its local samples.

**Fix.** Once a change has begun, the gateway also looks for a successor that is not live. It reads raw samples, as remote read does. Each export that is under way at a change now leads to a read, so one serves a whole job.
From level 4, an end at an old time is judged by the entry's evidence.

**Not chosen.** A real stale marker among the series' samples needs no new format. But a sender that still has those labels would lose its point at that time.

**Still open.** Until the upgrade is finalized, an end at a time that only the bucket has does nothing. And an end has only a key, so it cannot revive a former series that has retired.
That needs a sender whose last point before the change was stored long before its first point after it.

**Tests.** `TestALatePointEndsAtASuccessorThatIsOnlyAMarker`, `TestALatePointEndsAtASuccessorThatHasRetired`, `TestARenamedSeriesEndsAtTimesThatOnlyTheBucketHas`,
`TestKnownARenamedSeriesLingersInTheBucketUntilTheUpgradeIsFinalized` and `TestKnownASeriesThatRetiredJustBeforeAChangeIsNotEnded`.
