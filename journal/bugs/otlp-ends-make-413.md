# For 15 minutes after a gateway's start, an OTLP batch that fitted got 413

**Found by** the model that tested the latest fixes to OTLP. [Ending the renamed series](otlp-upgrade-renames-targets.md) had caused it.

**How it showed.** 6,000 histogram points of a resource that the upgrade renames got 413 from a gateway of 256 MiB. A collector drops such a batch.

**Cause.** The stale markers for the former series counted towards the request's limit.

**Fix.** They do not. Their memory is reserved, up to that limit, once the samples are stored.

**Test.** `TestARequestThatFitsStillDoesWhenItEndsItsFormerSeries`, with the largest request that fits otherwise.

**Cost.** A request near the limit holds more than it has reserved, by up to 176 bytes for each sample (calculated).
