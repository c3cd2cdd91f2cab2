# `info()` mixed tenants' labels, and never got a summary

**Found by** a model that tested doubts about answers, and one that tested reports.

**How it showed.** `info(load)` over two tenants gave one tenant's series the other's `team`. And after 61 identical queries with `info`, the plan was still empty.

**Cause.** The whole call was left to Prometheus' engine, which selects the info series while it runs and joins on `job` and `instance` alone.

**Fix.** The split gives the call its info series as a second operand, `timestamp(target_info)`, and the gateway joins the two at each step, by tenant too.
No selector is outside a leaf any more, so the code for that is gone.

Prometheus' own function could have been fed from a summary of samples. That was not built: it would hold every sample of every target, bypass the cache, and still mix tenants.
Only a second argument that may name several metrics reads samples, since `timestamp` drops their names.

**Costs.** Like a join, the call reads all info series unless something narrows them: the operand's matchers on `job` and `instance`, or, once the sizes are known, an operand that is a leaf of up to 256 series.
Before, it read the samples of only the operand's targets. Two errors of Prometheus are not raised: for duplicates that no series needs at that step, and for an info series that is a native histogram.

**Tests.** `TestInfoAnswersAsPrometheusFromSummariesToo`, `TestInfoTakesLabelsOnlyFromASeriesOwnTenant`, `TestInfoOfOneTargetReadsNoOthersInfoSeries`.
