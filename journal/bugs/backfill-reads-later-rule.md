# A backfill gives other values for a window over a later rule

**Found by** a model that tested rules as they are used in the field. A count of 3 was 4, and an increase of 12 was 11.997.

**Cause.** The window was moved by a millisecond to hide the later rule's sample.

**Fix.** The query stays as it is, and the engine hides that sample. The cost: such a rule takes one query of raw samples for each time.

**Tests.** `TestABackfillSeesWhatEachRuleWouldHaveSeenLive` in internal/rules/history.
