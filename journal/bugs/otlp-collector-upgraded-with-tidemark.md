# A collector that is upgraded together with the cluster is set apart

**Found by** the model that tested [my fix for upgrades](otlp-collector-upgrade-breaks-ratios.md).

**How it shows.** If the collector's version changes before the old one has sent to this release, all its series get `otel_stream` for good, as they would in 0.2.0.

**Cause.** 0.2.0 stored one hash of a series' writer, with the version in it. The hash without it cannot be worked out from that.

**Not fixed.** The same state results from a writer of another scope, whose series must not be taken. Letting any collector's stream inherit such a series would guess, and would leave out histograms,
whose buckets 0.2.0 did not mark as followers. I weighed that and did not build it.

**Test.** `TestKnownACollectorThatIsUpgradedWithTheClusterIsSetApart`.
