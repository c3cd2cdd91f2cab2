# A gateway discarded quotas that were 30 days old

Found by a model that tested the leads. After an accepted loss, 100 series got in under a quota of 10.

**Cause.** The saved copy was dated by its newest change.

**Fix.** It records when it was last read from the shard, in an optional field, and is saved at least hourly.

**Tests.** `TestACopyIsAsOldAsItsLastRead`
