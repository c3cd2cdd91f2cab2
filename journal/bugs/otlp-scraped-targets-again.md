# Four more ways to split or merge a scraped OTLP target

**Found by** the model that tested [the second fix](otlp-up-split.md), with a real collector.

| find | how it showed | cause |
|---|---|---|
| otlp-quick-restart-doubles | after a redeploy between two scrapes, `count(up)` was 2 for five minutes | `service_version` was in the hash |
| otlp-bare-scrape-steals-failures | a dead target stayed up | its first scrapes had no `target_info`, and passed for a twin |
| otlp-backlog-misplaces-failure | three instances of one target after a backlog | the gateway went by the order of arrival |
| otlp-dead-twin-is-subset | a healthy target's `up` flapped | a dead twin with fewer attributes passed for its failures |

**Fix.** The first three need no memory once the hash leaves out what SDKs supply. The memory goes by the scrapes' own times, and gives a target no failure that is off its beat, or whose resource has been failing beside it.

**The same tester then broke this too.** A dead twin with the healthy one's beat came first and was taken for it (otlp-dead-twin-comes-first), and so was one that differed in `service_tier`. A target whose second scrape failed kept an `up` of 0 (otlp-one-target-splits).
A first failure is now known by its stale markers, which a target that was never up lacks, and the list has the SDKs' own names in place of `service_`, `host_` and `container_`.

**What is left.** A version that is rolled back with no failed scrape can pass for a twin of the other (otlp-one-target-splits). The series that the upgrade renames count twice for five minutes (otlp-upgrade-renames-targets), which the changelog says.
With no pod or host name, a twin that was never up still writes into the other's `up`. 0.2.0 merged such twins wholly.

**Test.** `TestAScrapedTargetKeepsItsSeries`, `TestATargetKeepsItsSeriesThroughRestartsInAnyOrder` and `TestATargetThatWasNeverUpLeavesItsTwinAlone`.
