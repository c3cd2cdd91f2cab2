# A pending alert on a new series fired across a hole

**Found by** a model that tested the doubts that earlier tests had left. Five gauges began 8 s before their collector's gateway was killed. The scrape with their lull came last, and all five paged.

**Cause.** A hole was a gap much longer than those from over 15 s before the fault, and these series had none.

**Fix.** A job with no such gap goes by its shortest one since. A young series in an older job goes by the job's.

**Tests.** `TestAPendingAlertOnAYoungSeriesWaitsForAHole`.
