# After a pair's history, a backfill hides one sample of some series

**Found by** the model that tested [the fix for a backfill over a pair's history](pair-backfill-ghost-at-seam.md).

**How it shows.** A pair had recorded 200 slowly changing gauges. A backfill of the time after it hid the pair's last sample in 11 of them.
If the standby's last sample lay after the first time to fill, 19 backfilled samples were missing instead, 15 minutes later. That case came with the fix.

**Cause.** A batch that begins within the pair's history is written as `~~backfill`, and later ones with no name. At that change of replica, a last sample that is slightly higher than the next yields, as a counter's must.

**Fix.** `~~backfill` [is no longer a replica](backfill-leaves-a-replicas-holes.md), so there is no change of replica. Each sample is named by its own time, up to ten minutes or two intervals after the pair's history.

**Test.** `TestABackfillHidesNoSampleAtTheEndOfAPairsHistory`, in which the gauge falls at the pair's end and at each of the next 20 minutes.
