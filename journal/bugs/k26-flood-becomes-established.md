# A flood that paused for five seconds became established (partly open)

**Found by** the model that listed the known bugs from the journal.

**How it showed.** After a pause of 5 s a flood's dashboard ranked with those that were open before it, so its return could slow or refuse them.

**Cause.** Anything became established once there had been room for more, 5 s after its first sight.

**Fix.** A text or dashboard that is refused while it makes a tenth of the demand stays fresh for five minutes.

**Test.** `TestAFloodThatPausesStaysFresh`.

**Attempts and guesses.** Marking all that was refused was put aside, since a cold start would leave every dashboard unprotected for five minutes.

Letting a query wait for 30 s or 60 s before anything is refused was tried for the cold start. Either fails four tests of floods, because queries then outwait their clients.
Until it has lasted, a burst that will clear looks like one that will not. The test's burst is 100 s of work for one core, and its clients give up at 30 s, so most of it would time out instead.

**A flood that was spread over many dashboards** was not marked. What tells it from a cold start is known for certain: whether anything was established before. If so, all that came with it or
was refused stays fresh. `TestASpreadFloodThatPausesStaysFresh`, in which the older panels' p99 was 6.2 s before, and `TestAColdStartThatWasRefusedIsEstablishedOnceItIsOver`.

**A cold start keeps its long queue.** Most of its refusals had another cause: the first one cut the queue from 15 s to 0.5 s, to protect established queries of which there were none.
Now that waits for 30 s. In the scheduler's simulation, 30 dashboards make first loads and then refresh, with 3,800 to 4,900 queries in all. These are refused queries, and in brackets those that outwaited their clients' 30 s:

| first loads, as a multiple of the cores | 1.6 for 30 s | 2 for 20 s | 2 for 30 s | 3 for 10 s | 3 for 30 s | tests of floods |
|---|---|---|---|---|---|---|
| before | 577 | 713 | 703 | 941 | 1,338 | pass |
| 25 s for every query | 0 | 16 (24) | 142 (64) | 11 (3) | 1,314 (76) | two fail |
| 15 s for every query | 97 | 146 | 276 | 87 | 852 (13) | one fails |
| **15 s, but not for a tenth of the demand** | 107 | 180 | 294 | 105 | 1,273 (9) | pass |

`TestAColdStartLosesOnlyWhatWouldWaitTooLong` is the second column. It was not measured on real processes.

**Still open: a cold start's excess.** `TestKnownAColdStartIsRefusedWithNoFlood` sends 250 queries of 200 ms a second for 2 s. Take another history, in which they go on for a minute. The two are the same for 2 s.
The flood's tests demand that each of its queries is answered within 30 s or refused at once, so at most 160 of the first 500 may be admitted. This test demands all 500. No rule does both.

**A burst that the cluster can work off** was refused for two more reasons. The cap of 512 open queries for each of the gateway's cores applied although they waited for nodes: at 800 queries
a second on two cores, that is a backlog of 1.3 s. And the 15 s left half of the clients' time unused. With the cap gone a third showed: until some query has ended, every query counts as tiny and is admitted.
In the simulation, 30 dashboards send their first loads within 2 s to a gateway of one core:

| work; a query's cost | before: answered, refused, outwaited their clients | after |
|---|---|---|
| 9.6 s; 8 ms | 761, 438, 0 | 1,199, 0, 0 |
| 19.8 s; 50 ms | 369, 27, 0 | 396, 0, 0 |
| 21.9 s; 50 ms | 377, 61, 0 | 426, 12, 0 |
| 103 s; 50 ms | 519, 1,549, 0 | 507, 1,561, 0 |
| 110 s; 200 ms | 152, 39, 360 | 126, 425, 0 |

Counting the 25 s from the first refusal, and not from the start of the backlog, failed `TestAMixedFloodLosesItsCostlyQueriesFirst`.

**Cost.** A dashboard or an unmarked rule that is first seen during a flood is protected five minutes later.
