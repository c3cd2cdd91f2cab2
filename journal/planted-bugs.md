# Planting bugs in the code that guards the promises

A review of 0.1.0 planted three bugs that passed every test, one of them under a test that could not fail. So a green suite said less
than it seemed to. This is a second round, aimed at the lines on which promises 1, 2, 3 and 6 rest.

Each bug is one edited condition. It was planted alone at 6ca4722 or just after, and only the tests of its own package and of the nearest
one above it ran, so a catch is a quick one. None of the end-to-end tests took part.

| where | the bug | caught by |
|---|---|---|
| `gather/rule.go` | a summary newer than the query's version answers | `TestHalfPushLeavesOlderSummariesServing` |
| | the end of the coverage is ignored | `TestJudge` |
| | the widest shard's coverage counts, not the narrowest | `TestYoungSummaryIsRefusedEvenIfANodeOffersIt` |
| `gather/job.go` | a hedged shard counts twice | `TestEachShardCountsOnceInChaos` |
| `serve` | the lease is not checked after the read | `TestShardThatCannotAnswerIsLeftOutOfTheData` |
| | writes that a shard has forgotten count as none | `TestVersionAndPositionAreFromBeforeTheRead` |
| `host` | `EndRead` ignores the ticket | **nothing**; now `TestAReadDoesNotOutliveTheCopyThatItBeganOn` |
| | `EndRead` ignores a lapsed lease | `TestALeaseLapsesWhileTheMachineIsSuspended`, minutes old |
| `replica` | the holder relies on a lease for its whole term | `TestWritesDoNotWaitForALearnersBacklog` |
| | an untrusted member lets writes commit | `TestOneOtherMemberCannotConfirmARestart` |
| | entries commit before the epoch's first | `TestNeverAcknowledgesOnOneCopy` |
| | a view of one takes writes although the cluster keeps two copies | **nothing**; now `TestAViewOfOneTakesNoWritesOnceTheClusterKeepsTwoCopies` |
| `cache` | a moved retention floor is ignored | `TestCheck` |
| | a summary's steps stay in an answer from the exact path | `TestCheck` |
| `adopt` | one witness is enough | `TestNoMemberEverReverts` |
| `fence` | two members may be unfenced | `TestAnInheritedViewChangesOnceAllButOneMemberAreFenced` |
| `cluster` | a map may take back the floor | `TestAMapThatTakesAnythingBackDoesNotFollow` |
| | a map may take back a view | the same |

Sixteen of eighteen were caught. Both new tests fail with their bug and pass without it.

Both misses are second lines of defence. The controller refuses a view of one (`Map.Thins`), so no random run reaches the primary's own check.
The ticket matters only if a shard is replaced in the middle of a read, and the tests' reads take microseconds. I had expected the misses
in the cache, which has the most conditions. The lesson that I take: where two mechanisms guard one promise, a random test shows only that one of them works.
