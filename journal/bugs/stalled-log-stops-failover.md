# A stalled log stops failover

**Found by** the model that tested repairs. A leader with a full pipe never dropped a dead node.

**Cause.** The loop that commits maps wrote its own log lines.

**Fix.** Every member logs through a queue. A line waits at most 10 ms, and past 1 MiB of backlog lines are dropped and counted.

**Tests.** `TestALogThatNobodyReadsHoldsUpNoWriter`.
