# After a gateway's restart, alerts were replayed against frozen recorded series

**Found by** a model that tested the ruler. A gateway was away for 4 s, and one sender's backlog came after 80 s. `time() - max_over_time(recorded[2d]) > 75` paged falsely five to seven times.

**Cause.** The replay inlined every recording rule. A window of over a day, or a rule that reads itself, was pinned with `@` to before the fault, while `time()` went on.

**Fix.** A replay runs the alert's own query over the stored series, once they are repaired. Where nothing can be stored, it gets [provisional results](../readers-wait.md#results-that-cannot-be-stored). Nothing is inlined or pinned.

**Tests.** `TestAReplayForLateSamplesSendsOnlyTheFiringsThatWereMissed` and `TestWhileNothingCanBeStoredAlertsSeeWhatTheRulesWillRecord`.
