# A standby that was last heard failing could not undo a later false outage

**Found by** the model that tested pairs. 0.2.0 has it too.

**How it showed.** Ten false zeros stayed in each of 20 series, although the standby's backlog had the target throughout.

**Cause.** A failure was tentative only while a silent replica's last sample was a success, however long ago that replica had failed.

**A fix that was undone.** I made a failure tentative once the next scrape of a replica that last failed was overdue. The finder's script passed, but the model that tested it found two worse bugs.
A replica sends nothing of a series that it lacks, so a healthy pair lost [true markers](pair-erases-true-marker.md). And a standby that had been down withdrew the last zeros of an outage that it had seen begin.
`TestAMarkerStaysThatTheOtherReplicaHadNoSeriesFor` and `TestAStandbyThatWasDownRefutesNoZeroOfAnOutageThatItSaw` fail with that fix.

**Still open.** `TestKnownAStandbyThatWasLastHeardFailingLeavesAFalseOutage`. Next, try that fix for zeros only, and let a success refute only what lies between two successes of its replica or within half an interval.

A standby whose first sample of the series is in its backlog leaves the outage too: `TestKnownAStandbyThatWasNeverHeardLeavesAFalseOutage`. Until then the series looks like one of a single replica, whose failures must get 204.
