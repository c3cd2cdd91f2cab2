# A query got 422 because its summary arrived

**Found by** the model that tested the record of requests.

**How it showed.** An instant query that needed over half of a query's memory on the gateway got 422 whenever a summary answered for only some shards: as the plan added it, or during a deletion.

**Cause.** A leaf that went on to its next source dropped its replies and kept their charge. Large replies from the abandoned source that were still on their way kept their reservation too.

**Fix.** Every charge for a leaf goes through `leaves.charge`, and `start`, the one way to begin a leaf again, gives the sum back. A call that carries an abandoned read is cancelled once its reply proves large, and its other reads are asked for again.

**Test.** `TestALeafThatStartsAgainIsChargedOnce` and `TestRepliesOnTheirWayFromAGivenUpSummaryTakeNoRoom`, in internal/read/gateway/gather.

**Attempts and guesses.** The report named only the first cause. The second was found by reading the round's reservations, and its test failed on the old code.

**Cost.** When a summary misses beside other large leaves, a node may read those twice.
