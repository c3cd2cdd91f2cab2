# A stale marker was left out although its series did not go on

**Found by** the model that tested [my fix for scraped upgrades](otlp-scraped-scope-upgrade-splits.md), which caused it. It used a real collector.

**How it showed.** After an upgrade that changed a histogram's bounds, the old buckets stayed for five minutes, and a quantile was 0.556 for 1. And where one target had two versions side by side and one ended, `sum` was 110 for 100 for as long.

**Cause.** The marker went whenever another version had a point with its attributes and time.

**Fix of the first.** The bounds must be equal too. `TestAScrapedHistogramWithNewBoundsEndsItsOldBuckets` fails without that.

**Still open.** The second: `TestKnownAVersionThatEndsBesideAnotherGetsNoMarker`. Its request is that of an upgrade, and only the shard knows that one version was set apart.
I kept the fix, since the old bug hit any upgrade of a target's library and lasted for good.
