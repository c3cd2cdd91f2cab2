# A failed scrape gave an OTLP target another instance

**Found by** the model that tested clients.

**How it showed.** A collector scraped an application on its own host, which served `target_info`. While the application was down, `up` was both 1 and 0, and its gauges stayed visible.

**Cause.** With a loopback id, `instance` is a hash of the resource. The collector copies the labels of `target_info` into the resource, and a scrape that fails has none.

**Fix.** For a scraped resource the hash leaves out the attributes that `target_info` may have supplied. Two targets that differ only in those are told apart by their shard, which sees their resources take turns. A marker or a failed `up` goes where its resource has samples, and otherwise to the plain series.

**Test.** `TestAScrapedTargetKeepsItsSeries` and `TestScrapedTargetsThatDifferInAnyAttributeStayApart` in internal/write/otlp. `TestKnownAFailedScrapeCanMissItsTarget` has the two cases below that are still open.

**Attempts and guesses.** Hashing only the id and the place would merge, for good, two pods of one name that a `cluster` attribute tells apart. Nothing says whether an attribute is the collector's or the target's, so its name decides. A `target_info` that is scraped with dots in other names than `telemetry.*`, `process.*` and `service.version` still changes the hash.

**Cost.** Such series are renamed once. Two targets that differ only in a left-out attribute have their first points in one series, and then `otel_stream` in place of two instances. If the second also serves `target_info`, its failures land in the series of the first.
