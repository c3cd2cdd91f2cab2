# A range that had lost no summary ran without the timeout

**Found by** the model that tested the day's changes to reads.

**How it showed.** A panel had a summary for its last minute. The same text over two days was still running after 200 s, and by the code was spared in a flood too.

**Cause.** That a summary had answered was kept by text. Any range of that text with no summary [counted as displaced](k25-displaced-query-refused.md).

**Fix.** Each leaf keeps the windows of the last 16 summaries that answered it. A query has lost one only if such a window reaches its range, now or at the time of the last such answer.

**Test.** `TestARangeThatHadNoSummaryHasLostNone`, which fails without the fix. The tester's script gets 503 after 120 s.

**Attempts and guesses.** Judging only by the present failed `TestAQueryWhoseSummaryIsGoneIsSparedWhileItKeepsComing`, whose fixed range ages out of the lost window.

**Cost.** Each answer from a summary looks through that list, which was not timed. A range whose window is older than those 16 is not spared.
