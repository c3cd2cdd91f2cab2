# A backfill over a pair's history keeps an ended series alive, and hides samples

**Found by** a model that tested the rules.

**How it showed.** A series that ended just after a pair's recorded history began showed for 7 s more after a backfill, so a past sum went from 1 to 2. Two real pairs showed it for 10 and 13 s, at an interval of 2 s. With no replica's name the answer was right.
Also, in 0.4.0 too: over a real pair with a restarted replica, a backfill hid 4 recorded samples, and a second one added 4 or 5, in 2 of 3 runs.

**Cause.** Backfilled samples had no replica's name, so they were a third replica, and the preferred one. That replica fell silent at the seam with no marker, so the pair's markers counted late.
And where it filled a hole, the recorded samples beside it yielded, as when they were slightly lower. A random test with restarts hid samples in 177 of 300 seeds. The real pair's run was not repeated, so that it had this cause is an inference.

**Fix.** Up to the end of a pair's history, a backfill writes as `~~backfill`, which sorts last. It ends each series that the pair carries on, at the time of a recorded sample, which refutes the marker. A further run reads its own hidden samples, and adds nothing.

**Not chosen.** Writing under a real replica's name. That replica's backlog could then be rejected.

**A wrong guess.** That the pair's history ends with the last sample at a foreign time. In one seed a replica's times were the group's own plus a millisecond, and passed for displaced results.

**Cost.** One more counting query for each batch that has stored samples.

**Tests.** internal/rules/history/pair_test.go, and `TestABackfillHidesNothingOfAPairsHistory` in e2e/rules.
