# A failed scrape gave an OTLP target another instance

**Found by** the model that tested clients.

**How it showed.** A collector scraped an application on its own host, which served `target_info`. While the application was down, `up` was both 1 and 0, and its gauges stayed visible.

**Cause.** With a loopback id, `instance` is a hash of the resource. The collector copies the labels of `target_info` into the resource, and a scrape that fails has none.

**Fix.** A gateway remembers the resources of good scrapes, and takes a failed one for the latest of which it is a part. A target may then come back with other attributes, such as a new `process.pid`, or be seen for the first time.
It has another instance, as in 0.2.0, and the gateway ends the old one's `up` of 0 with a stale marker.

**Test.** `TestAScrapedTargetKeepsItsSeries` and targets_test.go in internal/write/otlp. `TestKnownAFailedScrapeCanMissItsTarget` has what is open.

**A first fix failed.** It had no memory, and left out of the hash the attributes whose names a `target_info` may have, such as those with no dot. But collectors add such names too, above all `cluster`.
Targets that differed only in one were left to their shard, and a tester showed that it [merged them](otlp-twin-targets-merged.md), [also when one was dead](otlp-dead-twin-spoils-up.md). It also renamed series that 0.2.0 had stored.
`TestAScrapedTargetKeepsItsSeries` then had a change of version keep its series. That part went with the first fix, and `TestATargetThatComesBackAsAnotherIsNotDown` checks what a query sees instead.

**Another guess.** With a Bloom filter of the attributes, a shard could see that one resource is part of another. But 63 bits confuse a fifth of the twins that have 20 attributes (calculated).

**Still open.** A gateway that has seen no good scrape cannot know the target. If the target alone names its host, a failed scrape is the same bytes from every host, and no fix is possible.

**Cost.** A gateway keeps about 300 bytes for each such target (calculated).
