# A failed scrape gave an OTLP target another instance

**Found by** the model that tested clients.

**How it showed.** A collector scraped an application on its own host, which served `target_info`. While the application was down, `up` was both 1 and 0, and its gauges stayed visible.

**Cause.** With a loopback id, `instance` is a hash of the resource. The collector copies the labels of `target_info` into the resource, and a scrape that fails has none.

**Fix.** For a scraped resource the hash leaves out the names by which SDKs describe a process, such as `process_pid` and `service_version`. That needs no memory, and holds through restarts and backlogs.
For any other attribute of `target_info`, a gateway remembers the good scrapes, and takes a failed one for the target that has its attributes and was due. If that comes back as another instance, the gateway ends the old one's `up` of 0 with a stale marker.

**Test.** `TestAScrapedTargetKeepsItsSeries` and targets_test.go in internal/write/otlp. `TestKnownAFailedScrapeCanMissItsTarget` has what is open.

**The first fix failed.** It left out every name with no dot. But collectors add such names too, above all `cluster`. Targets that differed only in one were left to their shard, and a tester showed that it
[merged them](otlp-twin-targets-merged.md), [also when one was dead](otlp-dead-twin-spoils-up.md).

**So did the second.** It hashed everything again, and went by the gateway's memory alone, in the order of arrival. I took a change of version out of the test to let it pass. The next tester [broke it in four ways](otlp-scraped-targets-again.md), and that case is back, with an SDK's name for the version.

**Another guess.** With a Bloom filter of the attributes, a shard could see that one resource is part of another. But 63 bits confuse a fifth of the twins that have 20 attributes (calculated).

**Still open.** A gateway that has seen no good scrape cannot know a target with attributes of its own making. One that changes such an attribute between two scrapes counts twice for five minutes, as in 0.2.0. If the target alone names its host, a failed scrape is the same bytes from every host, and no fix is possible.

**Cost.** Series of targets that serve an SDK's `target_info` are renamed once. A gateway keeps about 400 bytes for each such target (calculated).
