# A standby's backlog shortened an outage that both replicas saw

**Found by** the model that tested pairs. [The fix for false outages](pair-false-downtime.md) caused it.

**How it showed.** 109 of 150 zeros of `up` were left, and an outage of one scrape vanished from 41 of 50 series.

**Cause.** A success withdrew every doubted failure from an interval and 5 s before it to half an interval after, although its own replica had failed then too. That one's failures had just been left out for the writer's.

**Fix.** A replica's failure confirms the doubted ones that it follows or is near, which are then stored for good. A 0 that comes just after a success waits for that replica's next scrape.
If that succeeds too, the earlier success takes its place. There is no new state.

**Attempts.** At first a success that was sent again withdrew the 0 that was waiting, and left a hole. The model of senders found that in 2 of 10,000 worlds: `TestASuccessThatIsSentAgainRefutesNoMore`.

**Test.** `TestABacklogKeepsATrueOutageAndUndoesAFalseOne` in internal/store. The finder's script keeps 150 of 150 zeros, and 50 of 50 with one failed scrape.

**Still open.** A success that comes before its replica's earlier failure still refutes: `TestKnownAShuffledBacklogShortensATrueOutage`. It looks like the first success after a lost request, for which the false outage must go.
The first success of a standby that was down throughout takes out zeros too, and leaves a hole: `TestKnownAStandbysFirstSuccessShortensAnOutageThatItMissed`. That was not tried.

**Cost.** None measured.
