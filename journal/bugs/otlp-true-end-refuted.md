# A retry or a split export refuted a true end

**Found by** a model that tested [the refutation of guessed ends](otlp-canary-ends-live-series.md), which caused it.

**How it showed.** The old process's last export was retried after the new one's first, which was 0.8 s later. Both versions counted for 300 s.
After a rollback, a request with only a gauge did the same for 180 s.

**Cause.** Any point refuted the guesses of the next second, in case its own export had caused them. The gauge is [another bug](rollback-gauge-refutes-end.md).

**Fix.** A scope's point refutes a later guess only if it is its process's first in the series.

**Test.** `TestAPointJustBeforeAnEndRefutesItOnlyIfItsProcessIsNew`.
