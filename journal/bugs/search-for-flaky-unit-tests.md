# A search for flaky unit tests

**By** a model, after CI had refused a commit for [one](second-fault-gets-no-wait.md).

**How.** The tests under `internal` and `cmd` ran about 180,000 times in all, and 9,000 times under the race detector, on six crowded cores with `GOMAXPROCS=32`.
Cheap tests ran up to some hundreds of times, the dearest only two or three times, and some only once under the race detector. Each run had a new process, since `pulse` draws a phase for each.
A private copy of testify logged how near every comparison and `Eventually` came to its bound. About a hundred tests, among them those of the store and the host that read the date, also ran ten times with their process' clock moved, mostly to the edge of a minute, an hour or a day.

**Found.**

- [An old job with long turns took a whole core](old-job-with-long-turns-takes-the-core.md).
- [A read's wait began again at every tick](second-fault-gets-no-wait.md).
- [A test of the replies' size counted hedges](test-of-reply-sizes-counts-hedges.md).

**Near their bounds, and left as they are.** None of these failed.

| test | bound | seen |
|---|---|---|
| `TestBriefStallsOfSingleNodesStayOutOfTheTail` | under 10 waits of 15 ms | 2.3 on average and 6 at most, in 515 runs |
| `TestOnlyItsReadersWaitForTheTakeoverOfAJobThatIsScrapedLessThanOnceAMinute` | 500 ms | 467 at most, over a sweep of the phase |
| `TestATakeoverIsNoticed` | 1,500 ms | 1,429 for about an eighth of the phases, else 510 at most |
| `TestOldSamplesLeaveTheDiskAndAreReadThroughTheCache` | one wait for the bucket | 2 or more, in 63 runs. Its bucket answers at once, so nothing forces a wait. |
| `TestRetiredSeriesLeaveLittleMemory` | 800 kB | about 700 |
