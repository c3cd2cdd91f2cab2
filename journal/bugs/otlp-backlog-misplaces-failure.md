# In a collector's backlog, a failed scrape went to the wrong instance

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** After a backlog with three restarts, one target had three `up` of 1.

**Cause.** Each `process_pid` had its own instance, and the gateway matched failures in the order of arrival.

**Fix.** The instance leaves out what SDKs supply, so the order does not matter. [The attempts](otlp-scraped-targets-again.md) are listed together.

**Test.** `TestATargetKeepsItsSeriesThroughRestartsInAnyOrder`.
