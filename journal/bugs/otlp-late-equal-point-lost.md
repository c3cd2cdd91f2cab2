# A late OTLP point was dropped because another stream had its value

**Found by** the third model that tested senders. [An earlier fix](otlp-retry-counts-twice.md) caused it.

**How it showed.** Two scopes had a gauge of one name. A collection came four collections late with 0 in both: 19 of 20 points were stored, with a plain 200.

**Cause.** A shard takes an equal sample for a repeat where it does not know whose the stored one is. It used one time for two things: from when it knows the process, and from when it knows the stream. A gauge with a new start at each point keeps the first just three points back.

**Fix.** The shard also keeps the time from which all samples are the present stream's. That is one more number for each OTLP series.

**What is left.** Before that time, as after a restore, such a point is the same as a repeat. Storing it in both series would count it twice.

**Test.** `TestALatePointIsStoredThoughAnotherStreamHasItsValue`.
