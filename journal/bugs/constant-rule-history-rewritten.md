# A constant's samples were overwritten after an edit back

**Found by** a model that tested the rules.

**How it showed.** 10 of 10 zeros from `vector(0)` became what the earlier text gave.

**Cause.** A rule with no selector had no unit, so it began no era.

**Fix.** Every recording rule has a unit. [The design](../repair-by-times.md) has the options.

**Test.** `TestAConstantKeepsTheTimesThatItRecorded`.
