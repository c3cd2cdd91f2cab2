# A slow `label_replace` outlasted its query's timeout

**Found by** the model that [bounded its memory](label-replace-kills-gateway.md), by reading.

**How it showed.** Ten labels of 15 KB, matched against `([a-z]*x?){1000}[0-9]` inside a subquery with `timeout=1s`, got their 503 after 16.3 s on a crowded machine. With no subquery it took 1.5 s.

**Cause.** Prometheus' `label_replace` never looks at the context. Our own evaluator looked only between series.

**Fix.** A match of over about a million steps reads its text through a reader that ends with the context. In Prometheus' engine, a call with a slow expression is replaced by a function of ours that matches that way.

**What lost, on reasoning.** Answering at the timeout and leaving the engine to run would burn cores that admission no longer counts.

**Cost.** A long match cannot use the faster ways of Go's matcher. Over a range, a slow call's series come in another order, which can change who wins a tie in `topk`. In Prometheus' engine an expression of up to 256 steps a byte still runs to its end, bounded only by the memory that its labels may take.

**Tests.** `TestASlowLabelReplaceCanBeStopped`, `TestALongMatchEndsWithItsContext` and `TestASlowLabelReplaceHasPrometheusResults`.

The fix first [lost a name that the call had set](slow-label-replace-loses-name.md).
