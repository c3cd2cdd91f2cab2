# After an outage, alerts on a group that ran five minutes behind paged falsely

**Found by** a model that tested the doubts that earlier tests had left. 13 of 45 loads of 26 s paged with `for: 30s`.

**Cause.** An alert that caught up trailed a source only by less than the lookback. Beyond that it saw the same newest sample at each of its times.

**Fix.** One [view](../readers-wait.md#written-offsets) hides what a written offset of any length would in Prometheus.

**Tests.** `TestGeneratedRulesPageThroughFaultsAsAnUndisturbedPrometheusWould` and `TestARecordingRuleFirstSeesWhatAWrittenOffsetShowsItInPrometheus`.
