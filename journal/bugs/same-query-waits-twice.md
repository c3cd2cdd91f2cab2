# A query waited 20 s for its refusal behind an identical one

**Found by** the model that tested the record of requests.

**How it showed.** With two of three nodes down, the second of two identical queries got its 503 after 20 s, where 10 s are promised.

**Cause.** It waited for the first to end, and then ran with a patience of its own.

**Fix.** The gatherer notes when it last gave up on each shard. A query that arrived before then counts its patience from its arrival.

**Test.** `TestPatienceCountsTheWaitBehindARefusedQuery`.

**Attempts and guesses.** Counting from the arrival always would refuse a query at once that had queued for load and then met a short failover. The first fix noted only one shard of a round, whichever was found first, so it missed at random when several were out; its own test showed that in some runs.

**Cost.** Identical queries that share one evaluation share the first one's refusal, as before.
