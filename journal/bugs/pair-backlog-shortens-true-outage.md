# A standby's backlog shortened an outage that both replicas saw

**Found by** the model that tested pairs. [The fix for false outages](pair-false-downtime.md) caused it.

**How it showed.** 109 of 150 zeros of `up` were left, and an outage of one scrape vanished from 41 of 50 series.

**Cause.** A success withdrew every doubted failure from an interval and 5 s before it to half an interval after, although its own replica had failed then too. That one's failures had just been left out for the writer's.

**Fix.** A replica's failure confirms the doubted ones that it follows or is near, which are then stored for good. A 0 that comes just after a success waits for that replica's next scrape.
If that succeeds too, the earlier success takes its place. There is no new state.

**Attempts.** At first a success that was sent again withdrew the 0 that was waiting, and left a hole. The model of senders found that in 2 of 10,000 worlds: `TestASuccessThatIsSentAgainRefutesNoMore`.

**Test.** `TestABacklogKeepsATrueOutageAndUndoesAFalseOne` in internal/store. The finder's script keeps 150 of 150 zeros, and 50 of 50 with one failed scrape.

**Second fix.** A success that came before its replica's earlier failure, or that was the first after it had been down, still took out the zeros of an interval and 5 s. A 0 now gives way only to a success of that scrape,
or to one that follows another success in order. `TestAShuffledBacklogKeepsATrueOutage`, `TestAStandbysFirstSuccessKeepsAnOutageThatItMissed` and `TestAStandbysFirstSuccessLeavesNoHole` fail without it.
These are the worlds with each fault, of 3,000 with random outages, before and after this and [the fix for a standby that last failed](pair-false-outage-after-shared-one.md):

| the standby | a hole of two intervals | a true 0 is gone | a false 0 stays |
|---|---|---|---|
| is down | 213, then 4 | none | none |
| sends its backlog in order | none | none | 362, then 3 |
| sends it shuffled | 669, then 38 | 477, then 7 | 364, then 14 |

Changing `refute` alone left 32 holes in the first row, and so did `successor` with it, until the writer's passing of a held 0 followed the same rule.
This fix alone added 11 false zeros to the last row: the wide window had taken them out by luck.

**Still open.** What the table has left: `TestKnownAnOutageIsSeldomOffByAScrapeOrTwo`. In a shuffled backlog a success does not show whether its neighbours succeeded, and a replica's state has only its newest sample.
A 0 that is stored less than an interval and 5 s after a standby's last 0 is final, or every outage would get 202. The four holes were not traced.
A stale marker still gives way within the wide window: `TestKnownAShuffledBacklogTakesOutATrueMarker`. That success looks like the first after a lost request, for which the false marker must go.

**Cost.** None measured.
