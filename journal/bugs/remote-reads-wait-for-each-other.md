# A real Prometheus failed most panels of a dashboard through remote read

**Found by** a model that tested connectors.

**How it showed.** With 12 panels of two selectors at once, 24 of 36 failed with `unexpected EOF` on an idle cluster. A query with ten selectors always failed. So did one with two, if the first took over 20 s to arrive.

**Cause.** Prometheus opens all of a query's streams before it reads one. Each stream kept the room for four pages for its whole life, a gateway had room for eight, and a stream that waited for room had the stalled ones cut off after 2 s. Any stream was also cut after 20 s without progress.

**Fix.** Room is taken page by page, and a waiting stream drops its pages. See [the decision](../waiting-streams.md).

**Tests.** `TestStreamsThatAreAllOpenedBeforeAnyIsReadComeWhole`, `TestWaitingStreamsAreCutOffOnceTheirBatchesFillTheRoom`, `TestAStreamWaitsWhileItsClientReadsAnother`.
