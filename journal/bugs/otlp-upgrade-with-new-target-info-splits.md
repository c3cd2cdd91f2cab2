# A scraped upgrade that also changes `target_info` splits its counters

**Found by** the model that tested the last fixes to OTLP, with a real collector. It is older than [the fix for upgrades](otlp-collector-upgrade-breaks-ratios.md); 0.2.0 was not run.

**How it shows.** The collector has the strategy `start_time_metric` and a host name. A loopback target's scope version and `service_version` both change between two scrapes.
In four runs of five, the new version's first point inherited the series and its later ones were set apart, with no marker. `count` was 2, and ratios left the live series out. With only one of the two changes it is right.

**Cause.** Not traced. The first point seems to have another start than the later ones.

**Still open.** No fix was tried.
