# After a rollback, gauges with no start time counted twice

**Found by** the model that wrote [the refutation of guessed ends](otlp-canary-ends-live-series.md), by reading.

**How it showed.** The old version's marker vanished when it came back, so both versions counted for the time before.

**Cause.** A point with no start time was taken for one whose process had always run.

**Fix.** Such a point refutes an end only if it comes within one and a half intervals of the series' last sample before that end.

**Cost.** One read for each standing guess and entry. A running process with no start time that misses the export after a canary's first keeps the marker.
A release and its rollback within one interval still pass for a canary.

**Test.** `TestAPointWithNoStartRefutesAnEndOnlyIfItMissedNoExport`.
