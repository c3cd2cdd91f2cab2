# A backfill fills a rule before the inputs that it selects by a label

**Found by** a model that tested rules as they are used in the field. 720 totals of 86 were 0.

**Cause.** The backfill had its own ordering, which skipped selectors with no name.

**Fix.** It orders rules by the index that live evaluation uses.

**Tests.** `TestABackfillSeesWhatEachRuleWouldHaveSeenLive` in internal/rules/history.
