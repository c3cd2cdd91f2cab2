# A dead twin on the same beat spoilt a healthy target's `up`

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** With one scrape configuration the failure came first, and the healthy target read 0.

**Cause.** [The fix before](otlp-dead-twin-is-subset.md) took the failure for the scrape that was due. It also left all of `service_*` out of the instance.

**Fix.** A first failure must bring stale markers, and only the SDKs' own names are left out. [The attempts](otlp-scraped-targets-again.md) are listed together.

**Test.** `TestATargetThatWasNeverUpLeavesItsTwinAlone`.
