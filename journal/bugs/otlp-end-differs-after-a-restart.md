# An old version's end is late or missing after a failed request

**Found by** `TestAMetricThatMovesAnswersLikeItsTwin/with_faults`, which failed once in the full suite and in 1 of 24 loaded runs. The model that followed up doubts then showed it with no restart: after a 503 and a retry, `sum(depth)` was 83 for 60.

**Cause.** A gateway asks for [that stale marker](../../docs/internals/otlp.md#ending-renamed-series) only while the new series is new to it. It remembered the series after the request's first round. If a later round failed, it had neither stored the marker nor learnt that two versions overlap, and the retry no longer asked.
A moving metric makes a second round likely, which is why the twins differed.

**Fix.** A series stays new until a request that has it has wholly succeeded, its follow-up included. Forgetting it after a failure was rejected, since a sender that has timed out can retry while the first try still runs. The cost is that a retry sends its new series' labels again.

**Test.** `TestAnOldVersionEndsWhereverTheFirstExportOfTheNewOneFails` fails the request after each number of entries. Four of those fail without the fix. The twins' test is unchanged.
