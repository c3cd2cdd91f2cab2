# An OTLP stale marker was taken for another process

**Found by** the model that tested clients.

**How it showed.** From the second outage of a scraped application on, its counters stayed visible for five minutes, and a series with `otel_stream` held only the marker.

**Cause.** The collector gave markers the time of the first outage as their start, and the shard judged them like any point. A marker also counted as the last sample, so a process that had begun just before it seemed to overlap.

**Fix.** A marker neither begins nor extends a process's span. It goes to the series of its own process if that was set apart, and otherwise to the plain one. A stream that is set apart by its scope has one series for all its runs, so its markers find it too.

**Test.** `TestWhichProcessesShareASeries` and `TestSendersKeepTheInvariants` in internal/write/otlp.

**Attempts and guesses.** Dropping a marker's start time would have let the end of a second process hide the first.

**Cost.** Two more rounds for a marker whose start its shard cannot place.
