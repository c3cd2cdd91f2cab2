# Backfilled samples got no repair

**Found by** a model that tested the manual's exceptions.

**How it showed.** A backfill computed a rule from live results that its own writes had just outdated, and 50 of 110 samples stayed wrong. Late samples never reached backfilled ones either.

**Cause.** A repair began at the rule's first live time.

**Fix.** From level 4 a backfill hands its times to the group's owner, and ends once they are repaired. [The design](../repair-by-times.md) has the options.

**Test.** `TestABackfillEndsOnlyOnceWhatItHasOutdatedIsRepaired`, `TestLateSamplesReachBackfilledOnes`, `TestARepairLeavesTheTimesThatABackfillHasLeft` and `TestABackfillAndARepairFillAHoleOnce`.
