# A change of promoted attributes hid one OTLP worker, or counted it twice

**Found by** the model that tested clients and connectors.

**How it showed.** Two workers have equal resources, so one has `otel_stream`. If that one exported first after a change, the other was missing until its own next export.
If their points from before the change came late, `sum` was 3 for 2 for five minutes.

**Cause.** A point ended both its process's former series and the plain one, which may be another's. And a late point was always taken for the plain series.

**Fix.** Under any labels, a process has its own series if that exists, and otherwise the plain one. An end tries them in that order, which may take one more round. A late point ends the series that it went to.

**Still open.** A late point of a worker that has not exported since the change takes the plain successor for its own. So the worker is missing from that one's first sample to its own next export.
Only the shard knows whose the plain series is. An end would have to carry the start time, and the answer the time of that process's first sample. That was not tried.

**Tests.** `TestAWorkersExportAfterAPromotionEndsOnlyItsOwnSeries`, `TestLatePointsOfWorkersEndAtTheirOwnSuccessors` and `TestKnownAWorkersLatePointCanEndAtAnothersSuccessor`.
