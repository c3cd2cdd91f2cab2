# A standby that was last heard failing could not undo a later false outage

**Found by** the model that tested pairs. 0.2.0 has it too.

**How it showed.** Ten false zeros stayed in each of 20 series, although the standby's backlog had the target throughout.

**Cause.** A failure was tentative only while a silent replica's last sample was a success, however long ago that replica had failed.

**A fix that was undone.** I made a failure tentative once the next scrape of a replica that last failed was overdue. The finder's script passed, but the model that tested it found two worse bugs.
A replica sends nothing of a series that it lacks, so a healthy pair lost [true markers](pair-erases-true-marker.md). And a standby that had been down withdrew the last zeros of an outage that it had seen begin.
`TestAMarkerStaysThatTheOtherReplicaHadNoSeriesFor` and `TestAStandbyThatWasDownRefutesNoZeroOfAnOutageThatItSaw` fail with that fix.

**Fix, for zeros.** The same doubt, but only of a 0 after a replica's 0, and with [a narrower window](pair-backlog-shortens-true-outage.md), which has the figures. Both tests above pass, and so does `TestAStandbyThatWasLastHeardFailingUndoesALaterFalseZero`.

**Cost.** For two hours after a standby has stopped with a 0, the writer's zeros are tentative and get 202.

**Still open, for markers.** `TestKnownAStandbyThatLastSentAMarkerLeavesAFalseOutage`. After its marker a standby sends nothing of the series, whether it lacks it or is cut off, so the shard sees the same in both.
To doubt every such marker would keep each series that ends twice live for two hours, in a healthy pair.

A standby whose first sample of the series is in its backlog leaves the outage too: `TestKnownAStandbyThatWasNeverHeardLeavesAFalseOutage`. Until then the series looks like one of a single replica, whose failures must get 204.
