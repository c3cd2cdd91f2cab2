# Four of 8,000 simulated pairs broke an invariant

**Found by** the model of senders in internal/store/pair.

**How it showed.** Three lost a sample near a backlog, and in one an `up` of 0 was stored although a replica had the target.

**Cause.** In the one that was traced, a shuffled backlog's five newest samples were by chance evenly spaced at twice the interval, which was then believed. The others were not traced: they went with [tentative samples](../pairs.md#tentative-samples).

**Fix.** After a sample out of order, a longer interval is believed only once four have come in order. An old sample of a backlog is judged by the least interval that the queued ones show too.
Tentative samples moved the faults to four other seeds at first. Among them, zeros from six replicas were stored half an interval apart, since a replica that filled a hole with failures did not go on with it.

**Test.** `TestRareWorldsKeepTheInvariants` has all eight. The first 8,000 worlds keep the seven older invariants.

**Cost.** None measured.

**Later.** In world 10,548, with four replicas, slow scrapes and missed ones, a stale marker was stored although a replica had the target. The writer missed a scrape, and a standby's marker filled the hole.
A third replica's next success would have refuted it, but had been left out as too near the writer's last. A marker that fills a hole is now tried by the replicas' own times too, held or not: `TestASuccessThatIsLeftOutStillRefutesAMarker`.
No other of the first 12,000 worlds changed its verdict.
