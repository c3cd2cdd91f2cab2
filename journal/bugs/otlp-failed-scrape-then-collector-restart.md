# A failed scrape and a later restart of the collector set a lone target's counts apart

**Found by** the model that tested the senders last, with a real collector and the strategy `start_time_metric`. 0.2.0 has it too.

**How it showed.** `sum` was 4140 for Prometheus' 2092, although the target had never restarted.

**Cause.** The starts were the true one, one a millisecond before the stale marker, and the true one again. [The earlier fix](otlp-collector-restart-still-splits.md) knew the second for a guess only if the third was new.

**Fix.** It may also be a start from before the guess, if the count has not fallen across any of the three.

**Test.** Two cases of `TestACollectorsRestartKeepsATargetsCounts`. The first fails without the fix, and the second keeps a twin apart.

**Cost.** A twin whose first point follows a stale marker, and whose count lies between two of the first process's, shares that point.
