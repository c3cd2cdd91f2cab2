# An old version whose exports all come late keeps its `_sum` and buckets

**Open.** Found by the model that tested the fixes of imports and OTLP. 0.6.0 has it too. `sum(latency_count)` was 4, which is right, and `sum(latency_sum)` was 108.

**Cause.** A late export ends its own series only where the successor has a state of writers, and only a point's `_count` has one. With no `instance`, the successor is mostly on another shard too.

**Not tried.** Once a point's lead is found overtaken, the gateway could end all of that point's series, as it does [in the other direction](otlp-end-differs-after-a-restart.md#a-second-cause).

**Test.** `TestKnownAnOldVersionWhoseExportsAllComeLateKeepsItsBuckets`.
