# A growing storm starves later alerts

**Found by** the model that tested rules. Some were never sent, and none was repeated.

**Cause.** Batches were cut by position, so one new alert made all later ones news.

**Fix.** Each alert has its own state of delivery, and rules take turns.

**Tests.** `TestEachAlertOfAGrowingStormIsSentAndRepeated`.
