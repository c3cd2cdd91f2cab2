# A standby that was last heard failing could not undo a later false outage

**Found by** the model that tested pairs. 0.2.0 has it too.

**How it showed.** Ten false zeros stayed in each of 20 series, although the standby's backlog had the target throughout.

**Cause.** A failure was tentative only while a silent replica's last sample was a success, however long ago that replica had failed.

**Fix.** It is also tentative once the next scrape of a replica that last failed is overdue.

**Test.** `TestAStandbyThatWasLastHeardFailingUndoesALaterFalseOutage` in internal/store. The finder's script leaves no false zero.

**Still open.** A standby whose first sample of the series is in its backlog: `TestKnownAStandbyThatWasNeverHeardLeavesAFalseOutage`. Until then the series looks like one of a single replica, whose failures must get 204.

**Cost.** A replica sends nothing of a series that it has lost. So for two hours after that, the other's stale marker gets 202 and keeps the series live, unless its shard needs the room.
