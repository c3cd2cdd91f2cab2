# A query that has lost its summary has no limit of two minutes

**Found by** the model that compared the documents with the promises. It is the price of [an earlier fix](k25-displaced-query-refused.md).

**How it shows.** Such a query runs until it is answered, its `timeout` passes, its client hangs up or an operator cancels it. Every other read gets 503 after two minutes.

**Cause.** Admission lifts the limit on purpose.

**Why no fix is possible.** Take a query that a summary answered in a second, and whose exact path needs three minutes. A plan version drops the summary, and the client waits. At two minutes the gateway has no answer.
If it ends the query, a swap has failed it, which the fourth promise forbids. If it does not, the read has passed the limit. It is one history, so no further information separates the two. The promise is fixed, and the limit is only a setting of ours.

**Attempts and guesses.** With the call that lifts the limit taken out, the test below reports the bug gone, and `TestOnlyItsClientTimesOutAQueryThatHasLostItsSummary` fails. A longer limit only moves the conflict.
Starting again from a new summary at two minutes helps only if one is warm by then, and a full budget leaves none.

**Test.** `TestKnownAQueryThatHasLostItsSummaryOutlastsTheLimitOnARead`.
