# A slow matcher in the plan held up other summaries' warm-up

**Found by** the model that fixed the slow matchers, which saw an ordinary summary stay cold for 80 s.

**How it showed.** In a test, an ordinary summary was still cold after 40 s beside one whose matcher takes minutes.

**Cause.** A shard starts the summaries of one metric in turn, and each start or backfill keeps one of a few workers until it ends.

**Fix.** Summaries with a slow matcher have a queue and a worker of their own, and join no other's backfill.

**Test.** `TestASlowMatcherHoldsUpNoOtherWarmUp` and `TestASummaryWithASlowMatcherWarms`.

**Attempts and guesses.** A new series is still matched under the lock of its metric's feed, one value at a time. That was [bounded later](slow-summary-blocks-plan.md).

**Cost.** Such summaries warm on one core of a node, one shard at a time.
