# One crash retired series after a minute

**Found by** the model that tested suspects from the journal.

**How it showed.** A node was killed and restarted between two OTLP exports a minute apart. 71 of 4,000 counters were taken over by another stream.

**Cause.** Each node timed sweeps by itself from when it began to lead, and began part of the way through the period. Three primaries in a row made three sweeps.

**Fix.** Every replica, leading or not, notes when it sees a sweep applied, and the next is due a period later. One that has just started waits a whole period. The entry carries the sweep's number, so a sweep that two primaries both log counts once. The floor moves on its own schedule.

**Test.** `TestSeriesRetireOnTimeWhoeverLeads` in internal/write/host, and `TestASweepThatSeveralPrimariesLogCountsOnce` in internal/store.

**Attempts and guesses.** A time in the entry was the hint. The map's clock stands still without a controller and wall clocks differ, so only each node's monotonic clock is used.

**Cost.** After a restart of its primary a shard's series can retire up to about six minutes later.
