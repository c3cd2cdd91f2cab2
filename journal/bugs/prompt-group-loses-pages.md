# A group with `query_offset: 0s` recorded from windows that were cut short

**Found by** a model that tested the ruler. It recorded `rate(x[30s])` of a series that a default group recorded every 15 s. The alert on that rate never fired, though the repair later filled in each time.

**Cause.** Only alerting rules had their windows moved back. The recording rule found one sample.

**Fix.** [Readers wait for their sources](../readers-wait.md), recording rules too.

**Tests.** `TestGeneratedRulesPageAtPrometheusOwnTimes` and `TestARuleThatWaitsForTheDefaultOffsetIsOnTime`.
