# A series that was recorded every 5 minutes vanished for alerts of other groups

**Found by** a model that tested the ruler. With no fault, a real Alertmanager got a false all-clear and a false `absent()` page every 5 minutes, so `for: 5m` could never fire.

**Cause.** The default offset stores the sample of a time 15 s later, and by then the previous one has left the lookback. Only selectors with a window or an offset were moved back.

**Fix.** [Readers wait for their sources](../readers-wait.md), so the alert finds that sample.

**Tests.** `TestGeneratedRulesPageAtPrometheusOwnTimes`.
