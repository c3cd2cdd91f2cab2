# Giving a recording group `query_offset: 0s` sent false all-clears

**Found by** a model that tested the doubts that earlier tests had left. After each such edit, 6 to 16 of 40 alerts on its rates were resolved.

**Cause.** Readers went by the new text at once, while the stored results still lagged by 15 s.

**Fix.** [Readers wait for their sources](../readers-wait.md) by the time of their latest stored samples, which an edit does not move.

**Tests.** `TestGeneratedRulesPageAtPrometheusOwnTimes`, whose groups get such edits.
