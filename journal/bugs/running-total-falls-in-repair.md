# While a running total was repaired, alerts on its rate paged falsely

**Found by** a model that tested the changes to rules. One sender was a minute late. `resets` showed one for 17 s, and `rate(spent[2m]) > 1` paged. It came with the repair of loops, and was never released.

**Cause.** A loop is repaired one time after the other. Where the repaired results meet the others, the total falls.

**Fix.** Rules that read a loop go only as far as it is repaired, and wait for at most 5 minutes. The repair begins 2 s after it is saved as due, so that they have heard. Queries of users can still see the fall, and so can rules if the repair takes longer. **That stays open.**

**Tests.** `TestNoAlertSeesARunningTotalFallWhileItIsRepaired` and `TestKnownAnAlertSeesARunningTotalFallIfItsRepairTakesOverFiveMinutes`.
