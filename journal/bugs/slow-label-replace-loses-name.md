# A slow `label_replace` lost the name that it had set

**Found by** the model that tested tenants, by comparing with Prometheus. No release had it.

**How it showed.** `last_over_time(label_replace(m * 2, "__name__", ...)[5m:1m])` had no `__name__` if the expression listed 150 services. With 10 it had.

**Cause.** The [function that stands in for a slow call](slow-label-replace-outlasts-timeout.md) kept each sample's `DropName`. Prometheus clears that when the expression matches and sets `__name__`. The test set names only on plain selectors, which never have the flag.

**Fix.** The function clears it in the same case.

**Test.** `TestASlowLabelReplaceHasPrometheusResults`, with a product and a rate.
