# A backfill doubles history that has an external label

**Found by** a model that tested the manual. A sum of 100 became 200.

**Cause.** Stored series were matched by all their labels.

**Fix.** Any series with the rule's name and fixed labels counts as its history, unless another loaded rule can have written it. The cost: if only one of several clusters has recorded a stretch, the others get no history there. The command lists that stretch.

**Tests.** `TestABackfillLeavesRecordedHistoryAlone` in internal/rules/history.
