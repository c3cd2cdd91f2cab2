# A clock that went back for a minute made a young cluster forget its floor

**Found by** the third model that tested the operator's tools. [An earlier fix](every-clock-ahead-at-founding.md) caused it.

**How it showed.** History had been loaded and had expired. Every clock went back by more than the retention. The expired range then answered empty with no warning, or its samples came back.

**Cause.** The floor could be set back in any cluster younger than half its retention, in the belief that nothing has expired there. Loaded history can have.

**Fix.** While a cluster is that young, each node looks every five seconds whether the floor is within a minute of a sample that it leads, and says so in its report. The leader then rules out any rewind.

The next tester found, as rewind-barred-by-longer-retention, that raising the retention made a new cluster count as old, since its age was read off the floor. It is now the time since the founding (`TestALongerRetentionLeavesAClusterYoung`).

**A second fix.** A sample that was written and swept between two looks was not noticed. Now each replica also looks as it applies a higher floor, under the same lock, until it has found one such sample.
That adds a walk over a shard's series to each such entry. `TestANodeTellsOfASampleThatExpiredBetweenTwoLooks`.

**Cost.** A walk over the series in memory for each look. Not timed.

**Test.** `TestANodeTellsWhenTheFloorNearsItsSamples`, `TestANodeWhoseSamplesExpireEndsTheTimeForARewind` and `TestTheFloorIsNotSetBackOnceHistoryHasExpired`.
