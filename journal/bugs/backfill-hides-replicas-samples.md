# A backfill hides a named replica's samples

**Found by** a model that tested rules as they are used in the field. Three runs hid 18, 36 and 54 samples.

**Cause.** A sample at Tidemark's time was preferred to the replica's next one, which made a new hole.

**Fix.** An evaluation that Prometheus missed is filled at least half an interval from its neighbours. If only some series lack it, they get it at Prometheus' own time.

**Tests.** `TestAMissedEvaluationIsFilledClearOfItsNeighbours` in internal/rules/history.
