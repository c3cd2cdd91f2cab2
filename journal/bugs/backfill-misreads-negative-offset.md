# A backfill gave a rule with a negative offset wrong samples

**Found by** a model that tested the manual's exceptions.

**How it showed.** 180 of 180 samples were wrong or missing.

**Cause.** It hid the samples that live evaluation would not have had yet. But the repair gives live results those.

**Fix.** It hides them only from alerts, in a backtest. [The design](../repair-by-times.md) has the options.

**Test.** `TestABackfillReadsAheadAsARepairDoes`.
