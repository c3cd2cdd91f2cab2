# A second overtaken rollout got 400 at 70% of the quota

**Found by** the model that tried to break the changes to the quota.

**Cause.** [The wait for overtaken markers](parallel-backlog-loses-under-quota.md) counted as spent for five minutes, even if it had ended with every series let in.

**Fix.** A wait ends when the series that began it gets in. Only a refusal for good marks a tenant as over its quota.

**Test.** `TestEachRolloutOfABacklogHasItsOwnWait`.
