# A scraped upgrade that also changes `target_info` splits its counters

**Found by** the model that tested the last fixes to OTLP, with a real collector. It is older than [the fix for upgrades](otlp-collector-upgrade-breaks-ratios.md); 0.2.0 was not run.

**How it shows.** The collector has the strategy `start_time_metric` and a host name. A loopback target's scope version and `service_version` both change between two scrapes.
In four runs of five, the new version's first point inherited the series and its later ones were set apart, with no marker. `count` was 2, and ratios left the live series out. With only one of the two changes it is right.

**Cause.** I captured the requests. The new version's first point has its true start. The collector then takes the old version's marker for a reset, and gives all later points a start 1 ms before it. The two spans overlap by that millisecond.

**Still open.** No fix was tried. `TestKnownAScrapedUpgradeWithAGuessedStartSplitsItsCounts` has those starts.
