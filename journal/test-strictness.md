# Are the tests as strict as they were?

A model that wrote none of the changes read every line that a test, an oracle or a checker lost or changed from b9c9931 (0.2.0) to 59eae9f, and every line added
inside an older test. Bugs were planted one at a time with `go test -overlay`. A verdict that names no planted bug rests on reading.

**Four checks had become weaker, and are restored. The reference for histograms was weaker too,** until [its bug](bugs/empty-buckets-dropped.md) was fixed. [The last two sections](#file-by-file-from-020-to-the-last-change) have today's verdicts.
[Three excuses in the model of pairs](#excuses-in-the-seeded-models) hid breaches that no other test showed.

## Changed since 0.2.0

| test | verdict |
|---|---|
| `TestDashboardAndAlertsWorkOnWhatMembersExport` | **Was weaker.** Its alerts had moved to `TestAlertsOfAnOutage`, which kills two nodes at once and asks the oracle. Nothing showed that one dead node fires `TidemarkShardsShort`. Restored, and passes |
| `TestBadPagesAreRefused` | **Was weaker** by the cursor `5,0`. Restored, and passes |
| chaos: the share of summary answers (05fb18b) | Counting only queries that had a summary is right, since new dashboards miss with no fault. But it **was weaker** if none had one when the calm began: the usual share was 0, and any loss passed. It is 1 then, and `TestOnlyAPanelThatLosesItsSummaryCountsAgainstAFault` fails without that |
| chaos: a leaving node | **Was weaker.** Every end of its processes was excused, where only the first one's had been. Now only one that logs its decommission may end. Asking for exit code 0 was wrong: it leaves with 2, as a panic does. The three decommissions pass with seed 7 |
| chaos: the rest | Stricter. A missed target fails the run, "whole" replaces "ready", each zone's copies are audited, a victim must hold checked data, and a gateway's fault stops no clock |
| the oracle's histograms | **Weaker:** it drops empty buckets, as the store does. `TestKnownAnEmptyBucketThatWasSentHasNoEffect` keeps the difference in view. Writing in random spellings and adding reset hints are stricter |
| `TestFloor` | As exact, with three more cases. "After a long shutdown" became "all three jump ahead", which the rule cannot tell from it, and expects one minute where it had two. The old figure was [the bug](bugs/clock-moves-floor.md). A short shutdown still expects two |
| `TestOneMachineMakesUpForDowntime` | The same figures in `TestAClusterMakesUpForDowntime`, for three machines too |
| `TestRacingReplicasStoreEachScrapeOnce` | Stricter. The barrier is gone, the first scrape counts, and the test that was folded into it gained the assertion of one replica |
| `TestWhichReplicaIsStored` | Stricter: five minutes between scrapes no longer store an extra sample |
| `TestOfTwoMembersBothMustBeFencedOrWrittenOff`, `TestTwoLostMembersMustBeWrittenOff` | Stricter. Each must now refuse where it accepted, and accept after a decommission |
| `TestAFailedCheckpointLosesNothing`, `TestADeletionLastsOnlyOnceItIsPublished` | As strict. A file stands in the folder's place, since a missing folder no longer fails |
| `TestASenderThatIsTurnedAwayNeverGetsTheSeries`, `TestAnExclusiveSenderHasASeriesUntilItRetires` | As strict. They follow the new causes, and the first asserts one more refusal |
| `TestWaitsAndEmptyOutcomesAreExplained` | As strict. The mock's last reply names a leader, since an empty one no longer counts as "has left" |
| `TestCommands` | As strict. It waits for every node's report before the same assertion; no document gives a time for those |
| delete's preview | As exact: 2, where 0 was one of [the small surprises](bugs/k29-small-surprises.md) |
| e42dd05 | As strict. A write before the fault opens the views. Any of the three nodes may name the gateway, and the read must still fail |
| the simulator | As strict for the older faults. Only the new fault `unmount` holds back other losses, and only the new tests of clocks set `badClocks`, where confirmed reads are checked instead. "Healthy" asks more. The simulated controller refuses and tops up as the real one does |
| the crossing tests | Stricter. A sketch keeps its bound and has its notes compared, an unstable path no longer ends the judging of the others, and each differing note needs a variant of Prometheus that explains it. There are up to 1,000 variants, not 24. The one excuse left is a known bug on the small gateway, where it had covered all paths |
| `column`'s tests, Prometheus' suite, the e2e oracle | Stricter: counts in notes are compared, and an excuse is gone. export_test.go went because `EvalWithin` is now exported |
| `TestRawSamplesObeyThePlanVersionToo`, `TestExplain` | As strict. Fifty years now fit in a leaf, so another query takes the path that they tested |
| `TestReadsLeaveFileDescriptorsToWrites` | As strict. The refusal is checked on another read, since for a query it is now the engine's, and the test checks that the engine is told |
| `TestDecodingStopsAtTheMemoryThatIsFree` | As strict. A short patience only ends a wait sooner |
| the simulation of hints, `TestAThinPastIsLoadedAndChecked`, the fleet script, the assigner, the codecs | Stricter, or the same with new names and fields |

## Loosened before 0.2.0

| test | verdict | fails if |
|---|---|---|
| `TestTheMostUsefulWinAFullBudget`, `TestNoElectionOrGatewayRestartResetsAnAge` | Not restored: their old workloads contradict the documented rule that eight times the worth ends a minimum life. But a factor of 6 or 12 passed them and their sibling. `TestAMinimumLifeHoldsUpToEightTimesTheWorth` fails with either | there is no minimum life |
| `TestACheapShapeDoesNotWaitOutALargeOnesMinimumLife` | Not restored: a node drops a summary at the old 85%, which `TestNoMinimumLifeShieldsWhatItsNodeWouldDrop` pins | there is no minimum life, or nothing is lent |
| the pacer's two tests | Restored: one point of tolerance, 2,000 MiB a second on small and medium heaps, and a process that has just started. The burst's two points are one of the old, since the goal is two rooms | |
| `TestRacingReplicasStoreEachScrapeOnce` | Restored, as above | |
| `TestUnusedSummariesGoWhenANodeHasNoRoomForOneInUse` | The old node refused with a terabyte free, which no node does. The test is coarse: it passes if resting summaries lose their rank, since the unused one is also worth least | nothing is evicted |
| `TestBudgetCostsCoverage` | As strict. The budget must be too small for it to test anything | a node ignores its budget |
| `TestABudgetThatIsTooSmall` | Likewise. With only the node's limit gone it passes, since the planner keeps the budget | node and planner both ignore it |
| `TestCopiesThatOutlastTheLogConverge` | Not restored. It still fails with no log kept for peers, but real nodes keep some. It requires three copies, so they do outlast the log | a second copy never starts |

Two gaps are left as they were. The crossing tests let 2% of their answers be refused, unstable or judged in stages. And `chaos` stops promise 5's clock
in every fault that may fail queries, bar a gateway's, although the controller is up in some.

## End-to-end tests that passed with their own bug

Each keeps its old workload as a subtest, and has more. The bugs are those of [the design review](design-review.md#can-the-tests-fail).

| planted | the subtest that fails | how |
|---|---|---|
| a write commits on one copy | `TestPromiseDurable/WithoutTheLastNodesDisk`, which was a test of its own | the cluster never becomes whole |
| a restarted replica keeps its token, and so trusts its disk | `TestPromiseDurable/OnAnOldDisk` | an acknowledged sample is missing |
| node and gateway ignore where coverage begins | `TestPromiseWhole/NoReplicaCoversTheRange`, and in that run the old one too | a wrong answer |
| the read rule ignores versions | `TestHalfPush/BesideALeafThatIsBehind` | a summary answers under a version without it |
| admission refuses nothing | `TestMissStorm/TheExcessIsRefused` | no query is shed |

A first test of the old disk restarted a primary beside two whole backups, and passed with the bug. The whole copy must be down, and the controller and the gateway must not remember the write.
With no writes meanwhile it failed in three runs of five. With them it failed in six of six.

Both tests of e2e/folders_test.go fail without their fixes. That of the emptied folder fails if the node does not look for it. That of the volumes fails on the commit before fe7e624 with an empty 200,
which it now asks for, and if `status` is silent. It passes with only the nodes' rule on empty logs undone, since other guards remain; `TestEmptyLogsDoNotRecoverAShard` fails then.

## Excuses in the seeded models

Each was taken out alone at 59eae9f, with the usual 640 seeds of pairs and 120 of OTLP.

| excuse | seeds that fail | what it hid |
|---|---|---|
| pairs: the interval is in doubt | 14, such as 9 | **One scrape is stored from both replicas** around a change of interval. Its two wider forms are needed by 379 and 549 |
| pairs: twice the distance where scrapes are missed | 4: 6, 150, 374, 454 | **A sample is left out with none within an interval** |
| pairs: a deletion, a retirement and a shuffled backlog together | 1: 252 | **The same** |
| pairs: uneven scrapes need no common writer | 13 | [Known](bugs/k7-pair-mixes-replicas.md), with a test |
| pairs: no check of failures after a cut, a retirement, a deletion or a new interval | not measured: the check itself breaks | After a cut it is [known](bugs/pair-false-downtime.md), with a test |
| pairs: doubt after a deletion and a retirement; a counter soon after a reset; ten seconds more at a reset; three replicas in any order | none | Nothing in these seeds |
| OTLP: little reordering among equal gauges | 1 | A late point joins another process' series, [a known bug](bugs/k6-otlp-merges-streams.md) |
| OTLP: one more turn after the shards have lost their state | 4 | The same bug, with a test |
| OTLP: periods of over a minute | none, at 15 to 44 s | Nothing in these seeds |

At 762bcb3, after tentative samples, seed 252 passes without its excuse. The first two still hide 16 and 2 seeds (150 and 454), and had no test that is expected to fail.

## Changed from 59eae9f to 762bcb3

| test | verdict |
|---|---|
| `TestOneReplicaOfAPairWritesASeriesAtATime` | **Another workload, and a little weaker.** The standby is 8 s behind and not 7, and the replies to its last six scrapes are not asserted. The stored samples are compared as exactly. It expects 202 for a new series' first minute and for a replica that is alone, where 0.2.0 gave 204 |
| `TestEntriesOfTheLastReleaseKeepTheirOutcome` | **A little weaker:** one reply is not asserted. What is stored still is |
| `TestWhichReplicaIsStored`, `TestRacingReplicasStoreEachScrapeOnce`, the model of pairs | Stricter: fewer changes of writer, a named winner, and checks of tentative samples and of mixed replicas |
| `TestTheReplicaLabelNamesTheSenderAndIsNotStored` | As exact, for the new replies |
| `TestAScrapedTargetKeepsItsSeries` | **Lost a case** with [the fix that was undone](bugs/otlp-up-split.md): a target with a new version gets another series, as in 0.2.0 |
| `TestScrapedTargetsThatDifferInAnyAttributeStayApart`, `TestDeletionsAreAppliedSideBySide`, the witness's test | Stricter |

## Does each bug have a test?

A script matched the 122 scripted bugs and K1 to K31 with bugs/, and each name of a test there with the code. Every bug has a file, and every test that is named exists.
Three files named no test and four did not give their K number, which is mended. `warnings-differ` is in k9-warnings-differ.md, and `retention-now-full-disk` in full-disks-never-expire.md.

Ten bugs of rank 1 or 2 were drawn at random, and the core of each fix was switched off. **Each time a test that the file names failed.**

| bug | switched off | failed |
|---|---|---|
| founding-ignores-retention | the wait for every controller | `TestANewClusterHasTheRetentionOfAControllerThatIsHeardLast` |
| count-values-fills-gateway | the charge | `TestCountValuesIsChargedForItsSeries` |
| unreachable-node-blocks-rebuild | a node counts as stuck | `TestANewNodeThatCopiesNothingHoldsUpNoRebuild` |
| query-panics-in-handler | the check of the step; the recovery | `TestDurationsWithFractionsOfAMillisecond`; `TestAPanicUnderAReadGetsAReply` |
| floor-dead-series | telling of series that the floor cuts | `TestARetiredSeriesPassesAFilterOnceTheFloorHasPassedItsFirstSample` |
| import-damaged-wal-silent | the check of the log | `TestImportStopsAtADamagedLog` |
| import-brings-back-deleted | the tombstones | `TestImportOfAFolderGivesWhatItsQuerierReads` |
| deaf-zone-freezes-plan | the circle stands in | `TestAnyTwoOfTheCircleStandInForWitnessesThatFail` |
| delete-misreads-times | the check of ambiguity; whether a time was given | `TestADeletionHasTheBoundsThatWereGiven`, each time |
| long-queries-fill-memory | no leaf is heavy | `TestLongQueriesThatNeverRepeatFillNoTable` |

## Changed from 762bcb3 to 83ed77c, and in ed41a4e, a673dc5 and 05855ac

Another model that wrote none of these read them. It ran the old forms that are said to pass or fail, and planted no bugs.

| test | verdict |
|---|---|
| `TestATargetThatWasNeverUpLeavesItsTwinAlone` | **Had lost two cases** while it gained others: a twin with only one good scrape, and a beat that drifts. Both are restored as tests of their own, and pass |
| `TestAScrapedTargetKeepsItsSeries` | It has the new version again, but **had lost** the attribute that is no SDK's. Restored beside it, and passes |
| the model of pairs: mixed replicas | **Weaker.** It excuses samples that are about four scrapes or 30 s late, where it took four minutes. With the old bound seeds 43, 84, 248 and 330 fail, so it is not restored. That is the [cost of a fix](bugs/pair-writer-stop-fills-nodes.md), and a known bug with a test. The excuse has since been narrowed by an interval, to the bound that the README gives, and `TestKnownATargetsSeriesDifferAfterAStallOfUnderFourMinutes` runs those four seeds with the old one |
| the model of pairs: the other excuses | Stricter. A second check allows no doubt about the interval, nor twice the distance. Worlds with a retirement are spared it, and keep the old check |
| `TestWhichReplicaIsStored` | As exact, for **a weaker rule**, at the same cost: a writer that is cut off for 140 s loses the series, which it had kept |
| `TestAStalledBodyIsCutOffForAnother` | **Narrower:** only a gateway with no scratch folder must cut the body off. It also requires that another write is stored, which since c143d8e may be refused first. The old form hangs, so it is not restored |
| `TestOneReplicaOfAPairWritesASeriesAtATime` | Shorter, for the new rule. The standby is 7 s behind again, and its last replies are asserted again. `TestEntriesOfTheLastReleaseKeepTheirOutcome` has its reply back too |
| K15: `TestAShardWhoseCopiesAreAllWrittenOffStartsAfresh`, `TestSnapshotsFromDifferentMinutesMayBePutBack` | They add the operator's `accept-loss`, where the old ones expected the shard to go on unasked. Otherwise stricter: more seeds, a gateway that remembers, refusals before the command, and the best copy must win |
| K17: `TestANodeThatIsAlwaysSlowIsLeftOut` | Stricter. The old scene is `TestANodeThatIsSlowOverEachEntryIsLeftOut`, with the same second for every write of the last minute |
| K19: `TestAnUnpreparedDeletionHoldsUpNoOtherShard` | It waits 20 s, not 2, so **a hold-up that ends by itself in between passes.** The files stay stuck throughout, so the bug fails either way. With 2 s it passed ten times of ten, in about 0.1 s. Not restored: the old wait could fail no run, and would now fail on one slow sync |
| `TestDeletionsAreAppliedSideBySide` | Stricter: twenty real deletions must be under way at once, where a count of workers was compared |
| the oracle | Stricter: it keeps empty buckets. It drops empty spans, as it did. `Random` now respells in place of `Write`, so histograms that a test builds by hand come in one spelling only |
| the crossing's excuse | Narrower: only an answer whose search for resets failed, not every large one. The product still says which those are, but `TestALargeSumOfCountersHasTheWarningAboutResets` forbids it for nine queries |
| the normal form, the store's model, the tables, spellings in scans | Stricter: the spelling must come back. In scans, half of the series keep one spelling |
| the import | No older test changed. The test of a wrong length keeps its three places and has three more |
| the old disk and the missing volumes, end to end | As strict. The gateway loses its folder, since a restart no longer makes it forget. The first also reads with each node down |
| the stored folders, too many symbols, a raised interval, chaos, the witness, the simulator | Stricter, or the same with new fields |
| the known bugs of a new leader's changes, empty buckets, large sums and full disks | Ordinary tests now, of the same cases |

## File by file, from 0.2.0 to the last change

A third model read the whole difference of each file below, from b9c9931 and from 51e5966. Files under internal/ go without that prefix.
It ran the old tests of ten known bugs that went. **Five checks had become weaker, and are restored.**

| file | verdict |
|---|---|
| e2e/disk_linux_test.go | The same: a helper moved to the rig |
| e2e/failures_test.go | Stricter: the old workloads are subtests, beside new ones |
| e2e/operate/backup_test.go | As exact: the whole reply of metadata is still compared |
| e2e/operate/delete_test.go | As exact, for the preview's new exit code |
| e2e/operate/deploy_test.go | The same, with helpers split off |
| e2e/operate/import_late_test.go | Stricter: the known bug is an ordinary test of both orders. The old refusal is checked beside samples of no source |
| e2e/operate/import_model_test.go | Stricter: the late block comes in any place with no retry, and a lone scrape is excused only beside remote write |
| e2e/operate/import_overlap_test.go | Stricter: the sum of -0 goes through a real backup |
| e2e/operate/known_plan_test.go | Gone with its bug. `TestThePlanHasItsFiguresWithoutAController` asks for the figures themselves, and not for a flag |
| e2e/operate/pair_test.go | As exact about what is stored. It expects 202 for tentative samples, a known issue. The race is stricter |
| e2e/operate/paused_test.go | **Was weaker** (51e5966): the pause grew from 2 to 3 s. The unit test now has one of 2 s, and fails if the bound is 2.5 s |
| e2e/operate/pods_test.go | The same: shard 0 is still a news shard |
| e2e/operate/stored_test.go | Stricter: v1 and v2 are checked as before, and v3 also for a pair and an OTLP stream |
| e2e/promises_alone_test.go | Stricter: one test became a subtest, beside new ones |
| e2e/promises_test.go | Stricter: the old workloads are subtests, beside new ones |
| e2e/rig/query.go | Stricter: counts in notes are compared |
| api/connections_test.go | As strict: a lookup is refused, and the engine is told for a query |
| api/known_test.go | Gone with its bug, as its old form says. It is an ordinary test, and what is left has its own |
| api/write_stall_test.go | Narrower, as judged above |
| backup/export/export_test.go | As strict, with more cases |
| backup/frame/numbers_test.go | As exact (1871b6e): an older build's empty buckets must now come back, where the old test pinned their loss |
| bench/chaos/chaos.go | Stricter: audits of each zone, a victim that holds checked data, and no stopped clock for a gateway |
| bench/chaos/chaos_test.go | As strict. It stops all members itself before their disks are copied, which the check of a loss needs |
| bench/chaos/faults.go | **Was weaker** (b5ef21e): `old-controllers` too got copies of one moment. Restored |
| bench/chaos/fleet.go | As strict: only a process that logs its decommission may end |
| bench/chaos/judge.go | Stricter: the replicas must agree, also on failed writes |
| bench/chaos/judge_test.go | Stricter: the replicas must agree, also on failed writes |
| bench/chaos/ledger.go | Stricter: the replicas must agree, also on failed writes |
| bench/chaos/record.go | The audit moved, and a query has its grid. A summary need not answer a finer or longer one |
| bench/chaos/result.go | **Was weaker twice.** 929a910 gave new panels three times the p99 of the cold start. Restored. In the log of a soak the first ten faults of a node pass the old form, but [a later one misses it](bugs/k28-missed-targets.md), a known issue. And a panel that had lost its summary ten minutes before passed for new, although it was asked all along. Now only one that nobody asked for does. The share still leaves out new panels, since it fell to 73% under faults that touch no node |
| bench/chaos/result_test.go | Stricter: it pins both of those |
| bench/chaos/schedule.go | The same, with new names or fields |
| bench/chaos/soak_test.go | The same, with new names or fields |
| bench/run/run_test.go | Stricter by one assertion |
| cli/cli_test.go | As strict: the mock's last reply names a leader |
| cluster/assign/assign_test.go | The tests of the floor moved, and are judged above |
| layers_test.go | The same, with new names or fields |
| plan/plan_test.go | The same, with new names or fields |
| plan/planner/command_test.go | The same, with new names or fields |
| plan/planner/known_test.go | The old form of the lost misses says that its bug is gone, and is an ordinary test. The old form of the pin still shows its bug |
| plan/planner/planner_test.go | The same, with new names or fields |
| plan/planner/world_test.go | As strict: its nodes keep copies of misses, as real ones do |
| plan/summary/property_test.go | The same, with new names or fields |
| read/corpus/corpus.go | Stricter: counts in notes are compared |
| read/gateway/cache/codec_test.go | Stricter by one assertion |
| read/gateway/column/column_test.go | Stricter: counts in notes are compared |
| read/gateway/column/export_test.go | Gone, since its function is exported |
| read/gateway/engine/bounds_test.go | As strict, with more cases |
| read/gateway/engine/cross_judge_test.go | Stricter: no excuse for a missing warning is left |
| read/gateway/engine/engine_test.go | As strict: other queries take the paths that fifty years took |
| read/gateway/engine/export_test.go | Stricter: no excuse for a missing warning is left |
| read/gateway/engine/known_answers_test.go | Its old form says that the bug is gone, and an ordinary test has the same case |
| read/gateway/engine/known_overload_test.go | As strict, with more cases |
| read/gateway/engine/known_parameter_test.go | Its old form says that the bug is gone, and an ordinary test has the same case |
| read/gateway/engine/resets_test.go | Stricter: it asks for the text of the warning, of more queries |
| read/gateway/engine/suite_test.go | Stricter: no excuse for a missing warning is left |
| read/gateway/engine/world_test.go | Stricter: counts in notes are compared |
| read/gateway/hint/hint_test.go | Stricter: two news shards answer in any order |
| read/oracle/oracle.go | Stricter: reset hints and any spelling. Only empty spans are dropped |
| read/oracle/random.go | Stricter: reset hints and any spelling. Only empty spans are dropped |
| role/controller/leader/address_test.go | Likewise: the nodes that move bring copies |
| role/controller/leader/floor_test.go | Stricter: `--now` must be refused or exact, where it could delete less |
| role/controller/leader/healing_test.go | **Narrower, as the fixes intend:** two replacements may take five tries, since peers must shun the old process first, and a whole cluster moves only with copies of its folders. Empty ones wait, a known issue. Its refusals are as they were, and fail if a silent peer is ignored |
| role/controller/leader/leader_test.go | The same, with hooks, and nodes that report whom they shun |
| role/controller/machine_test.go | As strict, with more cases |
| role/process/pace_test.go | Stricter: the old tolerances are back |
| store/block/layouts_test.go | Likewise (1871b6e), and it fails if a release's tables or chunks are compacted. The limit on very wide padding had no test, and has one |
| store/block/table_test.go | Stricter: the spelling must come back |
| store/damage_test.go | As strict: a file stands in the folder's place |
| store/delete_test.go | As strict: a file stands in the folder's place |
| store/exclusive_test.go | As strict, for the new causes |
| store/known_pair_test.go | The restore's case is an ordinary test. Its old form still fails, but no backup could have had its sample: no query ever saw that |
| store/pair/history_test.go | Stricter: each old case runs with and without sources. The three known ones are right with them, and stay known without |
| store/pair/known_test.go | Seeds 2073 and 1069 are ordinary. Seed 252 still fails, but **its case had left the README.** It is back |
| store/pair/model_test.go | Stricter: one more check, and no new excuse |
| store/paired_faults_test.go | **Lost a test** with a fix that was undone (87f2938). Its false outage is a known bug, with a test and a row |
| store/paired_test.go | As exact, with fewer changes of writer |
| store/random_test.go | Stricter: the spelling must come back |
| store/store_test.go | **Was weaker:** it passed if a family kept only one old description, not eight. Restored, and fails with 1, 7 or 9, with fewer sweeps, or if 0.2.0's entries keep more |
| store/tentative_test.go | Stricter: real backups, and series that have retired |
| wire/matchers_test.go | The same, with new names or fields |
| write/batch/batch_test.go | As strict, with more cases |
| write/batch/runs_test.go | As strict, with more cases |
| write/host/link_test.go | As strict, with more cases |
| write/host/removal_test.go | The same: it cleans up when it fails |
| write/host/rig_test.go | Stricter: "healed" asks more |
| write/host/slow_test.go | The same, with new names or fields |
| write/host/sweep_test.go | As strict, with more cases |
| write/otlp/identity_test.go | The same, with new names or fields |
| write/otlp/known_test.go | Two old forms say that their bugs are gone, and are ordinary tests. The row's "long pause" had no test, and has one |
| write/otlp/model_test.go | The same, with new names or fields |
| write/otlp/otlp_test.go | The same, with new names or fields |
| write/otlp/shards_test.go | The same, with new names or fields |
| write/otlp/streams_test.go | Attributes come in a collector's order, not in any, but the old files pass unchanged. **Lost two cases** with a fix that was undone (51b821f), which are a known bug's now |
| write/otlp/targets_test.go | **Lost a case** with a fix that was undone: a dead twin of another cluster. It is a known bug again, with a test and a row |
| write/quota/known_test.go | Its old form counts 1 of 101 series as before, and 100 once a new one asks, which is when it matters. The new test asks |
| write/quota/quota_test.go | The same, with new names or fields |
| write/remotewrite/edges_test.go | As exact, for the new bound. It fails if a description that is sent again keeps its place |
| write/remotewrite/known_metadata_test.go | Its old form says that the bug is gone, and an ordinary test has the same case |
| write/remotewrite/pieces_test.go | Stricter: with no disk, all is stored or the write gets 503, where some samples could be lost |
| write/route/limits_test.go | As strict: a short patience only ends a wait sooner |
| write/route/pair_test.go | As exact, for the new replies |
| write/route/pause_test.go | Stricter: a pause of 2 s |
| write/route/piecemeal_test.go | As strict, with more cases |
| write/routetest/routetest.go | A mock, which follows the new causes and roles |
| write/sim/check_test.go | Stricter. Only the new tests of clocks check confirmed reads in place of leases |
| write/sim/disk_test.go | Stricter: it follows the real node and controller, and checks lost deletions |
| write/sim/faults_test.go | As strict: only the new faults hold back other losses |
| write/sim/known_test.go | The lossy node is an ordinary test, with the same scene |
| write/sim/loss_test.go | Stricter: it follows the real node and controller, and checks lost deletions |
| write/sim/node_test.go | Stricter: it follows the real node and controller, and checks lost deletions |
| write/sim/world_test.go | Stricter: it follows the real node and controller, and checks lost deletions |

### Planted bugs

The fixes of imports and restores were switched off in 26 ways, one at a time, and 23 failed a test. Two more do now: a node that drops a sum of -0 from a backup,
and an import that reads late samples from the head's chunks, where deleted ones stay. The last was a deletion that leaves the record of withdrawn samples, which has since become the rule, with a test.
Sixteen later fixes, from 4d0104b to 578d251, were each undone or switched off, and each time one of their tests failed. Two have since been undone for good, in whole or in part.

### The known issues

A script matched the README with the code both ways: every test that a row names exists and calls `knownbug.Open`, and every such test has a row. Three rows say that they have no Go test.
Three cases of other rows had no test, and have one: OTLP after a long pause, the commits that a new leader lacks, and emptied controllers that admit another folder.
The last two show only the controller's wrong decision, not the loss that can follow. The padding of 0.2.0 is shown as a difference between replicas, not in each function that the row names.

## The last changes

A fourth model, which wrote none of them, read every change to an older test from three commits before d934df8 to 74483bc. **One check had become weaker, and is restored. One follows a weaker rule.**

| test | verdict |
|---|---|
| `TestRepliesThatCannotFitAreNeverFetched` | **Was weaker:** its mock had come to allow any number of calls, where a fourth had failed it. Restored |
| `TestScopesStayApartHoweverTheyAreCutIntoRequests` | As exact, for **a weaker rule.** Its old form fails, since it demanded [a bug](bugs/otlp-collector-upgrade-breaks-ratios.md). But a second version that joins a running one later now takes its series, which then has samples of both, and the first is set apart, a known issue |
| `TestWhichVersionsOfAScopeShareASeries` | As exact. Of two versions that take turns, the first now gets its series back |
| the status page in a browser | As strict. It keeps every assertion and gains one. Most now see a frozen plan |
| the two hot shards | The same load, waits and checks. They run alone only below twelve cores |
| the model of imports | As strict. Exit code 1 is allowed only with a report of repeats, and those must add up to the scrapes that are stored twice. The old demand for 0 still passes with the usual seed, and the new form with four |
| the model of pairs | Stricter: its excuse for lateness is narrower by an interval. Seeds 5730 and 10548 went from known bugs to ordinary tests |
| `TestANodeIsNotReplacedWhileItMayBeCutOffWithAnother` | Stricter: a refused call, or another member's answer, must now be refused |
| `TestEmptiedControllersHoldANodeAgainstTheMapThatTheyInherit` | It replaces a known bug's test that asked for a refusal before any map was known, which no controller can give. It looked only at the last reply, and now also requires that none before admitted the node |
| `TestASecondLossRepeatsADeletionThatTheFirstHadYetToRepeat` | Stricter: the known bug's positions, across restarts, and a third loss |
| commits after an election | Stricter: 5 s must do where 12 minutes had to, and the old case stays |
| host_test.go, scattered_test.go | As strict, but for speed. They send a large entry again only if it expired before it was logged, and fail on any other refusal |
| the controller's history_test.go, planning_test.go | The same: they read a field once, which nothing sets while they watch |
| `TestWhatTimesAloneCannotSettleIsReported` | It has the three cases of a known bug, but asks only that each guess is reported. The outcomes are still guesses |
| six other known bugs of pairs and restores, `TestStoredFolders` | Ordinary tests of the same cases, and more checks of the fixture |

The fixes since 66e5088 were switched off in 57 ways, one at a time, and the tests nearest to each were run. In 49 one failed, and at least once for every fix. Seven of the other eight do now:

| switched off | the test that was added |
|---|---|
| a 2.0 body is read to its end | `TestAHangUpIsNoticedBehindALongLastField` |
| no read deadline outlasts a body | `TestAnOversizedWriteThatHasComeWholeHasNoReadDeadline` |
| a primary names its epoch when it asks for deletions; it logs them under no other | `TestDeletionsAreRepeatedOnlyUnderTheEpochThatAskedForThem` |
| a controller's snapshot has the reported commits | `TestASnapshotHasTheReportedCommits` |
| a deletion takes the marks of loads | `TestADeletionTakesTheMarksOfALoadOfNoSource` |
| a start at a point's own time counts as none | a case of three versions in `TestWhichVersionsOfAScopeShareASeries` |

No test shows that a leader logs commits while every one of its rounds makes a map version.

Every test that a row of the README's known issues names exists and calls `knownbug.Open`, and every such test has a row. Two rows have no Go test, and say so. Each bug that the last testers reported has a file in bugs/.

## From 0.5.0 to the next release

A model that wrote none of them read every change to a test from 5f2e4b51 to 57763fca. From 18c31d7c (0.5.0) it traced each test whose name has gone, and read the changes to the 15 files that lost most lines.
In most others that lost over ten lines it read the lost assertions only. **No assertion had to be restored. One test of cost follows a weaker rule, and CI skips two tests that need 0.5.0's program.**

### Tests that were made to outlast a stall, and the ledger's

| test | verdict | fails if |
|---|---|---|
| `TestALostNodeIsRebuiltThoughLeadersKeepChanging` | As strict. It allows eight leaders where it allowed a minute | each leader counts the absence anew |
| `TestLeaderStaysWhileNoControllerHearsANode` | As strict. It starts again only after a measured stall of 0.5 s | a leader hands over though no other hears a node |
| `TestAMoveBeginsThoughItsFirstShardIsChangingItsPrimary` | As strict | the plan is sent once |
| the half push, and the controller's tests with `whenLed` or `awaitNote` | The same assertions. They no longer fail on an election that has no cause, which was not their subject | not planted |
| the two of `TestADeletionThatFailedSparesWhatFollows…` | As strict. Without fences both pass, as their old forms do, since the ticket has expired | tickets never expire (the first); fences are gone too (both) |
| `TestADeletionThatIsHeldUp…`, `TestASlowDeletionGivesWay…` | As strict. A command is sent again only if the gateway itself says that it was paused | there is no fence |
| `TestAWriteThatIsHeldUp…`, `TestAWriteThatIsGivenUpUnnoticed…` | As strict. The held write is still sent once | a write passes any deletion |
| the two of `TestAWaitingWritePasses…` | As strict | a write passes no deletion |
| `TestARecallThatWritesWaitForDoesNotQueueForACore` | As strict, with the same series | the recall queues |
| `TestFailedFsyncIsNeverAcknowledged` | As strict. Every try must go unacknowledged, and only the report of the trouble is awaited | not planted |
| the three tests of shared scans | The same, on a simulated clock | a scan serves another function or aggregation; a write is overlooked; a cancelled scan's result is taken |
| `TestACheckpointHasTheSeriesOfItsInstant…` | Stricter: it says in each round whether labels are taken over | not planted |
| the three known bugs of the ledger | Ordinary tests now, on real processes. The one for a deletion does not stop shard 0, but requires that the ledger is still there | the mark overlooks a deletion, or an accepted loss; a resumed run compares only a sample |
| `TestAResumedImportDoesNotCompareTheSeriesOfItsStoredBlocks` | As exact, for **a weaker rule on cost.** The old test also bounded the queries for samples that are stored and not listed. That demanded the sampling which missed a rival, and such series now [take a query each](import-at-the-clusters-speed.md#a-ledger-must-prove-itself) | a resumed run looks 20 minutes back |

`.ci/run` has the same 22 packages under the race detector as at 5f2e4b51, and all 19 of 0.5.0. Its new function runs each test, fuzz seed and example, and a race planted in a package that is not the last failed the stage.

### Tests that have gone or shrunk since 0.5.0

| tests | verdict |
|---|---|
| the exact quota: probation, eviction, series that are due | Gone with their mechanism. The promise has headroom now, and the new tests hold it to its exact bounds. Concurrent writers, outages, ends and backlogs each have a successor |
| a node's limit (`write/quota`) | Moved, with the same names and bounds, and now on a real store. The tests of the periodic count went with it |
| those for level 1: plain sums, former summaries, consensus, rules and the simulator before a finalize | Gone with that level. The simulator keeps the case of a view with no arbiters |
| a move's retries | Stricter: no failing call ends a move |
| known bugs of rules, leases, pairs, manifests and patterns | Each that was fixed has an ordinary test |
| `BenchmarkNeighbour`, and the tests of rates, matchers, deletions and empty buckets | Moved |

No added skip hides an older test. `suite.Large` runs in CI, which sets `TIDEMARK_FULL` and installs `helm`. The skips for `-estate`, `-estate-scale` and `-held-series` are measurements.
But CI gives `-previous` to three tests by name, and so **skips `TestFaultsCostNoPageAndNoRecordedSampleWhileReleasesAreMixed` and `TestTwinsOfAnEarlierReleaseStayAlike`.**
The first is a fault test that **has left CI:** abed03b6 put it in, and 5248407f took it out two minutes later. It fails now and then by what is taken for [a bug of 0.5.0](bugs/turn-passes-unsent.md), so it is not put back.
The second was never there. Each was run once at 57763fca with 0.5.0's program, and passed.

### The ledger on real processes

Each first run was failed or killed partway. After the second, an exact query counted every sample of the blocks, in all 19 cases. These are single runs of 48,000 to 256,000 samples.

| between the runs | the second passed over |
|---|---|
| nothing; a metric is widened; a drop rule is removed, which imports ignore | all that was listed |
| six nodes: shard 0's three are killed, and 9 of 20 deletions succeed meanwhile | nothing |
| six nodes: three lose their disks, and the loss is accepted; the default tenant and another | nothing |
| a deletion: before a widening, after one, of one minute of one series, before every member restarts, or before 40 deletions of another tenant | nothing |
| the command is paused for a deletion, goes on for 0, 1.2, 2.5 or 5 s, and is killed | 0, 0, 16,000 and 64,000 samples, all written after the deletion |
| both replicas of a pair are unfinished, with and without names, and with and without a deletion | what was listed, or nothing after the deletion. Each scrape shows once, and `dedup=false` shows both |
