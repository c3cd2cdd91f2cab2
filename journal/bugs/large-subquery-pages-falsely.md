# After an outage, an alert with a subquery of a recorded series paged falsely if it read many samples

**Found by** a model that tested the doubts that earlier tests had left. The alert also summed 9 million samples of another metric. 17 of 45 loads of 24 s paged with `for: 30s`.

**Cause.** The view that hid the newest samples brought all of the query's raw samples to the gateway. They were too many, so the query ran with no view.

**Fix.** A view names its metrics, and shards evaluate the other selectors as usual. If the recorded metric itself is too large, its selectors end early, which [is only close](large-view-is-approximated.md).

**Tests.** `TestAPartialViewBringsOnlyItsOwnMetricsToTheGateway` and `TestAWrittenOffsetHidesItsSamplesThoughTheyAreTooManyForAView`.
