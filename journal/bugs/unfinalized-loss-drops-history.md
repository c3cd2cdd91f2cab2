# Before `upgrade finalize`, an accepted loss still dropped a widened metric

**Found by** a model that tried to break the fixes of moves.

**How it showed.** With every member upgraded and nothing finalized, `accept-loss` from older copies dropped 2,160 of 2,160 samples, in 3 of 3 runs.

**Cause.** Keeping that history takes a new kind of log entry, which level 1 lacks.

**Fix.** At level 1, a cluster with a widened metric accepts no loss, and says to finalize first.

**Cost.** Such an operator must give up the way back to 0.4.0, or go back and accept the loss there.

**Test.** `TestALossWaitsForTheLevelThatKeepsAWidenedMetric`.
The finder's script never finalizes, so it now stops at the refusal. With that step added, no sample was missing.
