# A backfill kept a backlog's new series waiting

**Found by** a model that tested the fixes, by reading. A unit test confirmed it.

**Cause.** Late series get 503 while three times the quota are live. A backfill over churned history waits for no room, so it could fill all of that until its series retired.

**Fix.** The series that the home gateway has admitted for a backfill do not count towards that bound.

**Test.** `TestABackfillHoldsUpNoBacklog`.
