# An alert whose time was under 2 s after a recording group's did not wait for it

**Found by** a model that tested the ruler. While a gateway was away for 40 s, `absent_over_time(x[15s])` paged falsely, in 13% of such pairs of groups.

**Cause.** Every reader was allowed to lack the last 2 s of another group's evaluations, even while that group was held up.

**Fix.** [Readers wait for their sources](../readers-wait.md) with no slack, unless the two are in a loop.

**Tests.** `TestEveryReaderWaitsForARecordingRuleThatIsHeldUp`.
