# A takeover of slow targets was later than promised

**Found by** the model that tested the clients.

**How it showed.** With scrapes of 8 s, the newest sample was 46 s old after the writer was killed, against a promise of 40.

**Cause.** The standby had to be an interval and 5 s ahead, which takes a further scrape and its length, and then waited 6 s as a backlog does.

**Fix.** The [primary's release](pair-last-samples-held.md) stores the standby's samples once the writer has been silent for an interval and 8 s. A standby whose samples come at the pace of its scrapes is not made to wait, however old they are.

**Test.** `TestWhatAPairHasStoredByThen` in internal/store ("the writer of a slow target stops"), and `TestAStandbyWithSlowTargetsDoesNotWaitForAWriterThatHasStopped` in internal/write/route.

**Attempts and guesses.** With the release alone, real Prometheus gave 48.1 s: each request that waited held up the standby's whole queue. The model has a queue for each series, and had not shown that. Without the wait it was 36.8 s.

**Cost.** That of the release.

**Open again** since replicas are [chosen when reading](../replica-streams.md#slow-targets), by a function that has no clock. [No such function can keep the bound](pair-histories-alike.md).
