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

**What is left.** A version that is rolled back with no failed scrape can pass for a twin of the other (otlp-one-target-splits).
With no pod or host name, a twin that was never up and only lacks attributes still writes into the other's `up`. 0.2.0 merged such twins wholly.

**Test.** `TestAScrapedTargetKeepsItsSeries`, `TestATargetKeepsItsSeriesThroughRestartsInAnyOrder` and `TestATargetThatWasNeverUpLeavesItsTwinAlone`.

**Why the rest stays.** A request does not say which attributes are the collector's, nor whether a scrape is missing or late. Each of these is the same bytes as a history that needs the other outcome.

| one target | two targets |
|---|---|
| has `build` 1, and then 2 | the second begins, and the first one's collector is cut off |
| has version 1, for one scrape 2, and 1 again | the second begins, and one scrape of the first is late |
| is rolled back, and its collector gives the old version's start again | the first one's backlog comes newest first |
| fails, through a gateway that has seen no good scrape | the second, which lacks those attributes, was never up |

Only the last would yield to more information: a memory that all gateways share. That was not built.

**The tests were checked** by switching off 23 parts of these rules, one at a time. Three older parts failed no test of scraped targets: that twins which run side by side keep their failures, that a failure takes its target's mark, and that a resource
which returns after one point of another is a twin. Nor did one new part. `TestADeadTwinKeepsItsFailuresWhileTheOtherIsNotHeard`, `TestTwinsThatDifferOnlyInWhatSDKsSupplyKeepTheirFailuresApart` and `TestAFailureWithNoMarkersIsNotTakenForATargetWhoseBeatIsUnknown` now fail without them.
