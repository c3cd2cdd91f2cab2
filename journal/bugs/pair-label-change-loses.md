# With a pair, a change of a label cost samples below the quota

**Found by** the model that tested quotas. 0.4.0 has it too.

**How it showed.** Two replicas sent 7,000 series under a quota of 10,000. When a label changed, writes got 400, and answers had 3,995 series for an interval.

**Cause.** [Successors get in](label-change-loses-under-quota.md) in place of series whose next sample is due. That went by a series' newest sample, which was the other replica's.

**Fix.** A series is due if any live stream of it is.

**Cost.** A pair's real growth can pass the quota for a scrape or two, as a single sender's can.

**Test.** `TestAPairsSeriesIsDueWhenEitherReplicasSampleIs`.
