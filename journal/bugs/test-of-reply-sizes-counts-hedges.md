# A test of the replies' size counted hedges

**Found by** the model that looked for flaky unit tests, by logging how near each assertion came to its bound over many runs. It saw no failure.

**How it showed.** `TestALargeQuantileLeavesMostValuesOnTheShards` allows 1,708 kB. On crowded cores, 40 first reads of the summary took 622 to 1,465 kB.

**Cause.** The test added up every reply. A read that is a few milliseconds late is sent to the other replicas too, so a shard could count three times.

**Fix.** Each shard's answer to a read counts once, here and in `TestWhatLiesWholeOnANodeIsFinishedThere`. The bounds are the same. 48 queries on the same cores then took 619 to 700 kB.

**A wrong guess** was that waiting for both warm replicas would do. One that stands by puts a large backfill off, and the test's clock stands still.
