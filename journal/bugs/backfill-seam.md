# A longer backfill keeps the wrong values of a shorter one

**Found by** a model that tested rules. 59 of 475 samples were wrong for good, down to 60 for 3,600.

**Cause.** Every rule began at the same time, so a reader's first windows were nearly empty.

**Fix.** Inputs are filled as much further back as the windows need. A time whose inputs still lack history is left out and reported. See [the design](../backfill-by-stretches.md).

**Tests.** `TestALongerBackfillLeavesNoSeam`, `TestABackfillFillsInputsFirst` in internal/rules/history.
