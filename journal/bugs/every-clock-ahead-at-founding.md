# A cluster that was founded with every clock ahead refused all writes for good

**Found by** the model that fixed [clock-moves-floor](clock-moves-floor.md).

**Cause.** The floor lay in the future, and maps and shards both refuse a lower one.

**Fix.** The leader sets the cluster's clock and floor back if the floor is ahead of every machine, all are heard, agree and have been steady for a minute, their date is not before 2026, and the cluster has run for less
than half its retention. The map counts such rewinds, and the count outranks the floor. A primary whose shard's floor is ahead of the rewound clock logs the lower one, and that shard's summaries start again.
Until then a gateway answers 503 and not 400, so that senders keep their samples.

**Why so many conditions.** Clocks that have all been set right look like clocks that have all gone wrong. A wrong rewind deletes nothing, but keeps samples for longer, and a machine that has lost its time would stop all expiry.
In an older cluster samples may have expired, and a lower floor would leave them out of answers with no warning. Such a cluster must still be founded anew.

**What lost.** Jumping forward again if the clocks return to the first date: a machine that starts with that date each time would delete everything.

**Tests.** `TestAClusterFoundedWithEveryClockAheadTakesWritesOnceTheyAreRight` and `TestTheFloorIsNotSetBackInDoubt` in internal/cluster/assign, `TestARewindLowersTheFloorOnEveryReplica` in internal/write/host,
and `TestAFloorInTheFutureDropsNoSample` in internal/write/route.

**Cost.** Two fields in the map, and one bit of an upkeep entry.
