# A scraped target's upgrade between two scrapes still set its series apart

**Found by** the model that tested [my fix for upgrades](otlp-collector-upgrade-breaks-ratios.md), with a real collector beside a Prometheus.

**How it showed.** A target with `otel_scope_version` labels came back with a new version by the next scrape. Its ratios were empty for good.

**Cause.** The collector sends the old version's stale marker and the new one's point with one timestamp, and the point was not later than the marker.

**Fix.** The gateway leaves such a marker out.

**Test.** `TestAScrapedTargetsUpgradeKeepsItsSeries`.

**Cost.** [Another marker can go too](otlp-dropped-marker-keeps-ended-version.md). A histogram whose bounds change, and a batch that is cut between the marker and the point, are set apart as before.
