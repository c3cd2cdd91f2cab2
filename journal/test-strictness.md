# Are the tests as strict as they were?

A model that wrote none of the changes read every line that a test, an oracle or a checker lost or changed from b9c9931 (0.2.0) to 59eae9f, and every line added
inside an older test. Bugs were planted one at a time with `go test -overlay`. A verdict that names no planted bug rests on reading.

**Four checks had become weaker, and are restored. The reference for histograms is weaker still,** which is an [open bug](bugs/empty-buckets-dropped.md).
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
| the model of pairs: mixed replicas | **Weaker.** It excuses samples that are about four scrapes or 30 s late, where it took four minutes. With the old bound seeds 43, 84, 248 and 330 fail, so it is not restored. That is the [cost of a fix](bugs/pair-writer-stop-fills-nodes.md), and a known bug with a test |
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
