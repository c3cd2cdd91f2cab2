# A failed scrape gave an OTLP target another instance

**Found by** the model that tested clients.

**How it showed.** A collector scraped an application on its own host, which served `target_info`. While the application was down, `up` was both 1 and 0, and its gauges stayed visible.

**Cause.** With a loopback id, `instance` is a hash of the resource. The collector copies the labels of `target_info` into the resource, and a scrape that fails has none.

**Fix.** For a scraped resource the hash leaves out the attributes that `target_info` may have supplied. Two targets that differ only in those are told apart by their shard, which sees their resources take turns. A marker or a failed `up` goes where its resource has samples, and otherwise to the plain series.
That left two cases: a `target_info` with other dotted names, and twins that serve one. So a gateway also remembers the resources of good scrapes, and takes a failed one for the latest of which it is a part.

**Test.** `TestAScrapedTargetKeepsItsSeries` and `TestScrapedTargetsThatDifferInAnyAttributeStayApart` in internal/write/otlp. The three tests of targets_test.go have the gateway's memory, and fail without it. `TestKnownAFailedScrapeCanMissItsTarget` has what is open.

**Attempts and guesses.** Hashing only the id and the place would merge, for good, two pods of one name that a `cluster` attribute tells apart. Nothing says whether an attribute is the collector's or the target's, so its name decides. A `target_info` that is scraped with dots in other names than `telemetry.*`, `process.*` and `service.version` still changes the hash.
A Bloom filter of the attributes as the mark would let the shard see that one resource is part of another, but 63 bits confuse a fifth of the twins that have 20 attributes (calculated).

**Still open.** A gateway that has seen no good scrape has only the names to go by. If the target alone names its host, a failed scrape is the same bytes from every host, and no fix is possible.

**Cost.** Such series are renamed once. Two targets that differ only in a left-out attribute have their first points in one series, and then `otel_stream` in place of two instances. A gateway keeps about 300 bytes for each such target (calculated).
