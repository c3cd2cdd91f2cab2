# History keeps a false outage if the standby was cut off

**Found by** the model that tested the clients.

**How it showed.** The standby could not write for 50 s, and in the last 30 the writer lost its targets. After the standby's backlog had come, `up` still had the writer's zeros, and its stale markers left gaps.

**Cause.** The writer's failures waited only for a standby that had kept up, and a stored sample cannot be replaced.

**First fix, in part.** A failure waits for any standby that had the series in the last 15 minutes, until that has been silent for as long as a scrape can take. That covers two backlogs after an outage of the gateways.
It cannot cover the reported case: until its backlog comes, a standby that is cut off looks just like one that has stopped, and for that one the failures must be [in answers soon](pair-last-samples-held.md).

**Fix.** Such a failure is [tentative](../pairs.md#tentative-samples): in answers, but in no file. A success of another replica at that time withdraws it and fills the hole. It stays so for two hours, which is as long as
Prometheus keeps a backlog, and a series that has ended does not retire meanwhile. A later backlog, which vmagent can send, still leaves the failure.

**Attempts and guesses.** I first kept everything after the failure tentative for the two hours. One failed scrape of a whole job after a standby's death would then have cost 30 KB a series, so only the failures stay tentative.
With only the final rule refuting, the script still failed (count 6 of 10): the writer's return after its marker looks like a hole, which holds the queue for a minute. So the draft's own failures are refuted too.

**Test.** `TestABacklogUndoesAFalseOutage` and `TestALongBacklogUndoesAFalseOutage` in internal/store, and `TestSummariesFollowAPairsTentativeSamples`.

**Still open.** A backlog that comes later than that leaves the outage: `TestKnownABacklogOfHoursLeavesAFalseOutage`.
No bound mends it. A standby that has been removed looks the same until then, and without a bound its writer's failures would get 202 and stay in memory for ever. After a 204 they cannot go.

**Cost.** For two hours after a standby has stopped, failures get 202, their series are read the slow way, and series that end stay live.
