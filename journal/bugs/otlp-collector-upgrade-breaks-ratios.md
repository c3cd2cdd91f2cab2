# After an upgrade of a collector, no two of a target's metrics matched

**Found by** the model that tested the senders last, with a real collector beside a Prometheus. 0.2.0 has it too.

**How it showed.** After the collector's next release started, every series that it scraped had an `otel_stream` of its own. `avail_bytes / size_bytes` was empty for good, and sums were doubled for five minutes.

**Cause.** A scope's version is part of a stream's identity, and a receiver's version is its collector's. A library's upgrade under a fixed id did the same.

**Fix.** Each run of samples also carries its stream's hash without the version, and the shard keeps its writer's. A collector's own scopes are then one stream whatever their version.
Another scope's new version inherits the series if it began after the last sample, or if it has no start and its point is later. The gateway first looks whether it has been set apart before.

**Options that lost.** Leaving the version out of the identity would turn every stream of 0.2.0 away from its own series, since shards store that hash. It would also merge two versions in one process.

**A wrong first try.** A late point of the old version could get the verdict for a second process, and its retry the verdict for a second stream, so it was stored twice. The model found that in one world of 1,500.

**Tests.** `TestWhichVersionsOfAScopeShareASeries`, `TestUpgradesStoreEachPointOnce` and `TestAnUpgradeCarriesOnAHistogramWithNewBounds`.
`TestScopesStayApartHoweverTheyAreCutIntoRequests` demanded the bug. Its second version now runs beside the first, and must get the same labels as before.

**Cost.** Up to five bytes for each OTLP series in a log entry, and two more rounds at a change of version. Two versions in one process that send no start time, and not at one instant, share their first points.
A tester found three more cases: [starts that move](otlp-versions-with-own-starts-merge.md), [a short visit](otlp-new-version-evicts-running-one.md) and [a scraped target](otlp-scraped-scope-upgrade-splits.md).

**Still open.** What 0.2.0 has set apart stays so, with [a label that differs by metric](otlp-set-apart-metrics-do-not-match.md).
