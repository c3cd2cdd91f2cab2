# A native histogram with an empty span crashed every node, at every start

**Found by.** The model that tested stress. The model that tested answers found it too (empty-span-crashes-nodes.md).

**How it showed.** A valid histogram with the span `{0, 0}` got 204. A `sum` over it ended all three nodes with an index out of range. With a summary of that sum in the plan they died again after each start.

**Cause.** Prometheus' `KahanAdd` takes the first bucket to belong to the first span, even if that is empty. The store kept spans as they were sent, and nothing on a node recovered from a panic.

**Fix.** Package `native` defines a normal form with no empty span or bucket. The store applies it to what it stores and to all that it loads, which covers old segments and replayed logs. `Compact` from Prometheus was not used, since it takes quadratic time on a histogram with many gaps. Indexes near 2^31 overflowed in the same call, so buckets beyond ±300,000 are merged; their bounds were equal already.

**Containment.** Any other panic under a read is that leaf's error. One in a summary's work spoils its feed, which is computed again, and the summary to blame stays out for a doubling time. Recovering alone would not have been enough: a deferred unlock lets another read see half-changed state before the recovery runs. So the locks of package `contain` set the flag before they let go, and a read looks at it last. `TestAPanicFailsOnlyItsLeaf`, `TestAPanicUnderAReadIsItsError`, `TestAPanicStopsOneSummaryForAWhile` and `TestAReadBesideAPanicIsNotUsed` plant panics.

**Tests.** `FuzzHistograms` and `TestSumsOfHistogramsCountEachObservationOnceInAnyOrder` in scan. `TestAClusterThatHistogramsCrashedStarts` opens folders that b9c9931 wrote and cannot run. The differential tests write every histogram in a random spelling.

**Cost.** One more copy for each histogram that is loaded: `BenchmarkHistograms/load` went from 81 to 162 ns for 12 buckets, on a busy machine.
