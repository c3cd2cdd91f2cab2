# `limitk` over several tenants chose other series at each refresh

**Found by** the model that tested the operator's tools.

**How it showed.** Ten runs of the range query `sum(limitk(2, g))` for `a|b` gave ten values.

**Cause.** The tenants' leaves are joined by `or`, which in a range returns its series in the order of a map. The older test only counted the series there.

**Fix.** In a range or a subquery over several tenants, `limitk` takes series in the order of their labels, which is the order of a selector in Prometheus.

**Tests.** `TestLimitkOverTenantsTakesTheSeriesThatPrometheusTakes`. `TestExperimentalFunctionsOnEveryPath` now compares the series too.
