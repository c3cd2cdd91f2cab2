# A repeated instant with an `offset` got no summary after three misses

**Found by** a model that tested the shortcuts of the read path.

**How it showed.** `sum(rate(x[5m])) / sum(rate(x[5m] offset 1h))` at a fixed time 61 minutes ago, every 65 s through two gateways, missed a fourth time.

**Cause.** The window that an instant needs changes at ages of 45 s and of 62.5 minutes, and misses are counted by window. A trail joins the counts of one leaf
across windows, but it follows one time. The offset reads the same leaf at another time, so the two ended each other's trail at every request.

**Fix.** The planner also counts the requests for each leaf and time, whichever windows they needed. No message changed. It costs one more bounded table on the leader.
A first idea was to have gateways ask for the fixed window from an age of 57 minutes. That would have left the same miss at 45 s, which the test then showed.

**Test.** `TestAVerbatimInstantBesideAnOffsetMissesThreeTimesAtAnyAge`. Without the fix, 12 of its 21 cases fail.
