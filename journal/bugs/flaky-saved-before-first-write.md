# A test of the bucket looked for segments before its first write

**Found by** a run of the full suite at a load of 150. `TestAllThatWasReportedAsSavedSurvivesTheCluster` found no segment in the bucket.

**Cause,** by reading. The test started its sender in the background, and waited until the bucket had all that was acknowledged by then. That can be nothing. The log of the failure does not say when the first write was acknowledged.

**Fix.** The sender's first step is acknowledged before the wait begins. The checks, the faults and the limits are as before.

**Not explained.** In the first of the runs that followed, the node that the test pauses had ended by the time it was resumed, with nothing in its log. Other work on that machine was being cleaned up in those seconds, so a kill from outside is likely, but that was not shown.
