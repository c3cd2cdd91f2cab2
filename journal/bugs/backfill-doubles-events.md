# A backfill over complete history counts events twice

**Found by** a model that tested rules as they are used in the field. 160 events became 234 to 262.

**Cause.** Each interval with no sample was filled, although Prometheus' sample of that event lay in the next.

**Fix.** A gap is filled only if the rule has a result at Prometheus' own times there. See [the design](../backfill-by-stretches.md).

**Tests.** `TestABackfillLeavesRecordedHistoryAlone` in internal/rules/history.
