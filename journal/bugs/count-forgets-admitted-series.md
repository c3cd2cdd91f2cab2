# A routine count forgot series that were admitted and not yet applied

**Found by** CI: `TestATickBeforeAFloodIsAppliedGivesItNoMoreRoom` failed once under the race detector.

**Cause.** A tick counts again once a hundred times the last count's duration has passed. If that fell between a flood's admission and its application, the ledger lost the flood.
Small requests did not weigh the store again, so up to 1/128 of the limit could get past it until the next tick. The test met that order only on a slow machine.

**Fix.** What was admitted since the last tick stays unweighed after a count. The test now forces the order, and failed 20 of 20 runs without the fix.

**A failed attempt** set that before the count. New series then waited for a second count, which `TestNewSeriesWaitNeitherForOtherShardsNorForARoutineCount` forbids.
