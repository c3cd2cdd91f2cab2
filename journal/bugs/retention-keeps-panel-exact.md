# A panel that reached its tenant's retention never used its summary

Found by a model that tested tenants. None of 38 answers came from it.

**Cause.** A summary has the hidden samples too, so any leaf that reached the floor took the exact path for its whole range.

**Fix.** The gateway cuts the range at the first step whose windows are all above the floor. The steps before it come from raw samples, and the rest is an ordinary query. The path is `summary` only if that covers the whole range. Ranges with an `@` are not cut. [Subqueries and instants](panels-never-served.md) have their own entry.

**Tests.** `TestASummaryAnswersAPanelThatReachesItsTenantsRetention`. `TestATenantsRetentionHidesItsOlderSamples` compares cut ranges with Prometheus.

The warning used to call hidden samples deleted, and now says that the quota hides them.
