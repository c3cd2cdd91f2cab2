# A backfill keeps an ended series alive in a pair's history

**Found by** a model that tested the rules.

**How it showed.** A series that ended just after a pair's recorded history began showed for 7 s more after a backfill, so a past sum went from 1 to 2. Two real pairs showed it for 10 and 13 s, at an interval of 2 s. With no replica's name the answer was right.

**Likely cause.** Backfilled samples count as a third replica, with no name. `handOver` gives no stale marker to a series that the history carries on, so that replica only falls silent, and the pair's markers count late.

**Fix.** None has been tried.

**Also seen,** in 0.4.0 too: over a real pair with a restarted replica, a backfill hid 4 recorded samples, and a second one added 4 or 5, in 2 of 3 runs. Its cause is not known, and it has no test.

**Test.** `TestKnownABackfillKeepsAnEndedSeriesAliveInAPairsHistory`.
