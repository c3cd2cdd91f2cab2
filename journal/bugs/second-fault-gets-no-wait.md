# A shard's second fault in one read got no wait

**Found by** CI. `TestEachShardCountsOnceInChaos` had 44 of 50 reads answered for one seed, and demands 45. 0.4.0 has the bug too.

**A wrong guess.** The test draws from one generator in the order that calls arrive, so a seed does not fix its run. That looked like a bad threshold.
But most of the refused reads had waited for their shard for only a moment.

**Cause.** A shard's wait began when it first had no replica to ask, and never began again. If a replica then took the read on and failed
over 10 s later, the query was refused at once, without waiting for that failover.

**Fix.** The wait begins again once replicas have held the read for half of it. A survivor holds a read for at most its lease, 3 s, so a shard that is down is still refused after 10 s.
That was already the rule for a shard's first fault, and is now the only one.

| the wait begins again | reads refused in the chaos test | fewest answered of 50 |
|---|---|---|
| never | 472 of 36,000 | 46 |
| after a whole wait | 300 of 120,000 | 46 |
| after half of one | 76 of 240,000 | 48 |

**Cost.** A read that keeps failing, each time after 5 s or more, is tried until its query times out.

**Tests.** `TestAShardThatFailsTwiceInALongReadGetsAWaitEachTime` fails without the fix. `TestReplicasThatHoldEachTryForALeaseDoNotProlongTheWait` guards the refusal. The chaos test is unchanged.

**A mistake in the first fix.** It measured from when the shard was last found stuck, so the pause between two of the round's own ticks counted as a replica's work. Ticks grow with a round's age. After 80 s every one began the wait again, and the read was never refused.
The model that looked for flaky unit tests saw `TestPartialAnswersAreRefusedAndNotCached`, whose wait is 50 ms, hang in one run of 22. The time now runs from when a replica is asked. `TestAShardThatFailsVeryLateInAReadIsRefused` fails without that.
