# If one recorder of a metric had `query_offset: 0s`, alerts on the others' series never fired

**Found by** a model that tested the doubts that earlier tests had left. Two groups recorded one metric for different teams, and only one team was paged.

**Cause.** A selector was moved back by the least lag of all its recorders.

**Fix.** [Readers wait for their sources](../readers-wait.md), each by its own progress. No selector moves.

**Tests.** `TestGeneratedRulesPageAtPrometheusOwnTimes`.
