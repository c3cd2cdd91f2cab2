# A backfill straight after a load leaves series open

**Found by** a model that tested rules. 8 of 8 alerts paged falsely.

**Cause.** The live rule began with no series, so nothing ended the backfill's last ones.

**Fix.** A rule's first evaluation reads the series of its previous time. Where that cannot work, the backfill waits for the next live evaluation and ends them itself. The cost: one query for each new rule, and a backfill can take an interval longer.

**Tests.** `TestANewRuleEndsTheSeriesThatABackfillHasLeft` in internal/rules/ruler; `TestABackfillEndsTheSeriesThatLiveEvaluationCannotKnow` in internal/rules/history.
