# A rule whose result was an invalid histogram showed its last valid one

**Found by** a model that tested clients and connectors.

**How it showed.** A result with a negative bucket left a count of 18 in history for five minutes, where the expression gave 8. Prometheus ends the series at once.

**Cause.** The sample was rejected at the write, but its series still counted as live, so it got no stale marker.

**Fix.** `Record` takes such a result for absent, and gives the rule the error. Repairs and backfills use the same function. [The design](../repair-by-times.md) has the options.

**Test.** `TestAnInvalidHistogramEndsItsSeries`.
