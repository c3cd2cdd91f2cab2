# Parseable queries panicked in the gateway's handler

**Found by** the model that tested under stress.

**How it showed.** `max_over_time(g[1s:0.0005])`, and window functions with a varying parameter at times beyond the year 2262, closed the connection and logged a stack each time.

**Cause.** A subquery's step under a millisecond became 0 and was divided by. Prometheus' engine holds times in nanoseconds, so it returned fewer steps than the grid has.

**Fix.** The split refuses such a step with 422, as Prometheus does. An expression that needs Prometheus' engine is refused outside the times that it can hold. Any other panic under a read gets 422 and a sampled log line. The limit on a subquery's steps is checked again after a second split.

**Test.** `TestDurationsWithFractionsOfAMillisecond`, `TestTimesThatPrometheusEngineCannotHoldAreRefused` and `TestAPanicUnderAReadGetsAReply`.

**Attempts and guesses.** None failed.

**Cost.** None.
