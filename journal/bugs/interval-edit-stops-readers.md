# A new interval stops other groups

**Found by** the model that tested rules. Their alerts were late by up to an interval.

**Cause.** The progress was moved and not saved, so readers waited for an evaluation that was never made.

**Fix.** It is saved at once.

**Tests.** `TestANewIntervalHoldsUpNoReader`.
