# TidemarkDamagedData was silent for most damage

**Found by** the model that tested the operator's tools.

**How it showed.** A node repaired a flipped checkpoint, a short or missing segment, and damage that a query found, with its counter at 0.

**Cause.** Only the scrub and compaction counted.

**Fix.** The host counts wherever it logs damage, which the store's findings pass through too. That was not enough: damage is mostly found at a start, so a counter that
is 1 before and after a restart never increases. The rule also fires on any count in a process' first hour. It costs nothing.

**Test.** `TestTheAlertOfDamageThatIsFoundAtAStart`.
