# A query's 503 came after 13 s, or 40, and not 10

**Found by** the model that checked the record of clients' requests, and by a later one that explained two refusals of 35 s in that record.

| how it showed | cause |
|---|---|
| 13 to 14 s, for a query sent just after two nodes died | The wait began when no replica was left to ask. The survivor holds a read for 3 s, until its lease ends. |
| 40 s, while four nodes returned 7 s apart | A round had one clock for all its shards, and any reply set it back. |

**Fix.** Each shard has its own clock. It starts with the round if the shard is found stuck within 5 s, and otherwise when it is found so.

**Options that lost.** One clock that is never set back, or clocks that always start with the round, would refuse a long read at once when a shard fails over late in it.

**Tests.** `TestPatienceCountsTheTimeThatASurvivorHoldsTheRead`, `TestShardsThatReturnDoNotProlongTheWaitForAnother` and `TestAShardThatFailsLateInALongReadGetsItsWholeWait`.
