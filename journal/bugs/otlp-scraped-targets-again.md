# Four more ways to split or merge a scraped OTLP target

**Found by** the model that tested [the second fix](otlp-up-split.md), with a real collector.

| find | how it showed | cause |
|---|---|---|
| otlp-quick-restart-doubles | after a redeploy between two scrapes, `count(up)` was 2 for five minutes | `service_version` was in the hash |
| otlp-bare-scrape-steals-failures | a dead target stayed up | its first scrapes had no `target_info`, and passed for a twin |
| otlp-backlog-misplaces-failure | three instances of one target after a backlog | the gateway went by the order of arrival |
| otlp-dead-twin-is-subset | a healthy target's `up` flapped | a dead twin with fewer attributes passed for its failures |

**Fix.** The first three need no memory once the hash leaves out what SDKs supply. The memory goes by the scrapes' own times, and gives a target no failure that is off its beat, or whose resource has been failing beside it.

**What is left.** With no pod or host name, a twin that was never up still writes into the other's `up`. 0.2.0 merged such twins wholly.

**Test.** `TestAScrapedTargetKeepsItsSeries`, `TestATargetKeepsItsSeriesThroughRestartsInAnyOrder` and `TestATargetThatWasNeverUpLeavesItsTwinAlone`.
