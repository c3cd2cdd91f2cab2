# A backlog of short-lived series got 400 far below the series limit

**Found by** the fourth model that tested senders.

**How it showed.** A Prometheus with 3,000 series at a time, 7% of the limit, was cut off for 330 s. Each series lived for 8 s. Its backlog got 400, and 174,608 of 528,000 samples were lost.

**Cause.** Series that have ended take memory until they retire, and a backlog brings them faster than that. Only samples over three hours old were told to wait.

**Fix.** A count notes each series that came late, with the time by which it would have gone had it come on time. A new series gets 503 if it would have fitted at the time of its first sample.
Such a series is an excuse only for as long as retiring takes, and only for its own job or metric. So a sender that makes too many series even on time still gets 400, and catches up.
The primary now says which of the two it means. The gateway had guessed that from the first rejected sample, so a request with both kinds got 400 or 503 by their order.

**Tests.** `TestABacklogOfShortLivedSeriesWaitsForRoom`, of which three cases fail with the wait switched off, and `TestASeriesThatMayWaitOutranksOneThatIsRefused`.

**What lost.** 503 for every late sample. A runaway's sender would never catch up after an outage, and would lose its healthy series too.

**Cost.** Such a backlog pauses for about ten seconds at a time, or 15 minutes if its series end with no stale marker. The pauses were up to two minutes at first, in which a Prometheus seemed to drop its queue, so a nearly full node now looks for ended series every 5 s. Another sender of the same job or metric may wait with it.

The first fix [did not outlast a restart](backlog-at-limit-still-refused.md).
