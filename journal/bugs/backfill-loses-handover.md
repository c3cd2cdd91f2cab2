# A backfill loses a sample where a series passes between rules

**Found by** a model that tested rules as they are used in the field. 24 of 288 evaluations had a marker for their sample.

**Cause.** Each rule wrote by itself, and the conflict was ignored.

**Fix.** Such rules are filled as one, and a series that either gives gets no marker.

**Tests.** `TestABackfillSeesWhatEachRuleWouldHaveSeenLive` in internal/rules/history.
