# `TestAThinPastIsLoadedAndChecked` failed now and then

**Found by** the model that ran the whole test suite on 0.2.0: 2 of 3 runs failed.

**How it showed.** The benchmark's stand-in store, which is Prometheus' TSDB, answered with fewer old samples than it had acknowledged: 4 of 120 runs on four cores.

**Cause.** Five hours of history make the head compactable, so the TSDB compacted while other requests were still appending old samples. Some of those were dropped.
Tidemark has no part in this test.

**A wrong guess** was that the query raced with the head's truncation. Asking again one, two and three seconds later gave the same short answer, with the compactions over, so the samples were gone.
Which step of the library drops them was not traced.

**Fix.** The stand-in does not compact. 300 of 300 runs pass, at no cost.

**Test.** The same test, which also asserts that the stand-in has written no block.
