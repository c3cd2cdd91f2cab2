# A backfill doubles series that have `__unit__`

**Found by** a model that tested rules as they are used in the field. An hour's sum went from 6,000 to 12,000.

**Cause.** `present_over_time` drops that label, so the series were not recognised.

**Fix.** Stored samples are read with a plain range selector.

**Tests.** `TestABackfillLeavesRecordedHistoryAlone` in internal/rules/history.
