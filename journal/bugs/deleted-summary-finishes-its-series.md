# The backfill of a deleted summary finished the series that it was on

**Found by** `TestStoppingAQueryStopsTheWarmingOfItsSummary`, which failed now and then on crowded cores.

**How it showed.** With twelve copies of the test on three cores, the nodes used 0.19 to 1.17 core-seconds after the cancel. The test allows 1.

**Cause.** A profile had 95% of that in a backfill's kernel. A run looked at whether it was still wanted only between series, and one series of `stddev_over_time` over two hours takes some tenths of a second on each worker.
A query's kernel has a context for this, and a backfill's had none.

**Fix.** It has one that ends when no run of the pass is wanted. The same twelve copies then used 0.03 to 0.07 core-seconds. The test is unchanged.

**Test.** `TestTheBackfillOfADeletedSummaryStopsWithinASeries`.

**Attempts and guesses.** Three or four copies at once never failed, in 14 runs. A first unit test passed without the fix, because deleting the only summary also ends its feed.

**Cost.** One look at a flag for every 32,768 samples of work, not timed.
