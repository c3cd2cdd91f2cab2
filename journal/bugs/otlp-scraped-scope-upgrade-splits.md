# A scraped target's upgrade between two scrapes still set its series apart

**Found by** the model that tested [my fix for upgrades](otlp-collector-upgrade-breaks-ratios.md), with a real collector beside a Prometheus.

**How it showed.** A target with `otel_scope_version` labels came back with a new version by the next scrape. Its ratios were empty for good.

**Cause.** The collector sends the old version's stale marker and the new one's point with one timestamp, and the point was not later than the marker.

**Fix.** The gateway leaves such a marker out.

**Test.** `TestAScrapedTargetsUpgradeKeepsItsSeries`.

**Cost.** If a histogram's bounds change too, its old buckets get no marker, and stay in instant queries for five minutes. A batch that is cut between the marker and the point is not covered.
