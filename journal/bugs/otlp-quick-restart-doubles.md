# A restart between two scrapes made an OTLP target count twice

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** For five minutes `count(up)` was 2, where Prometheus had 1.

**Cause.** `service_version` was in the instance's hash, and no scrape failed, so nothing ended the old series.

**Fix.** The hash leaves out what SDKs supply. For other attributes it is still open. [The attempts](otlp-scraped-targets-again.md) are listed together.

**Test.** `TestAScrapedTargetKeepsItsSeries`, and `TestKnownATargetThatChangesItsOwnAttributeCountsTwice` for what is open.
