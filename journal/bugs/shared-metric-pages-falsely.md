# After a fault, alerts on a recorded metric that a sender also wrote paged falsely

**Found by** a model that tested the doubts that earlier tests had left. After an outage of 30 s, 15 of 55 loads of 26 s paged with `for: 30s`, and 5 of 55 loads of 36 s did not.

**Cause.** Such a selector was not moved back when the alert caught up, so its data jumped ahead by 15 s, and back.

**Fix.** [Readers wait for their sources](../readers-wait.md), so the data are the same live and afterwards. What a written offset hides is known by each sample's time, and not by its selector.

**Tests.** `TestGeneratedRulesPageThroughFaultsAsAnUndisturbedPrometheusWould` and `TestAViewHidesOnlyWhatAWrittenOffsetWouldInPrometheus`.
