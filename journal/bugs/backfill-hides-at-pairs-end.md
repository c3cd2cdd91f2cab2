# After a pair's history, a backfill hides one sample of some series

Open. **Found by** the model that tested [the fix for a backfill over a pair's history](pair-backfill-ghost-at-seam.md).

**How it shows.** A pair had recorded 200 slowly changing gauges. A backfill of the time after it hid the pair's last sample in 11 of them.
If the standby's last sample lay after the first time to fill, 19 backfilled samples were missing instead, 15 minutes later. That case came with the fix.

**Cause.** A batch that begins within the pair's history is written as `~~backfill`, and later ones with no name. At that change of replica, a last sample that is slightly higher than the next yields, as a counter's must.

**No fix was tried.** By reasoning, naming each sample by its time, or all of them, only moves the change of replica: to the pair's end, or to the first live result.

**Test.** `TestKnownABackfillCanHideAPairsLastSample` has the first case.
