# A restart turned a waiting backlog's 503 into 400

**Found by** the fourth model that tested senders. It was a gap in [backlog-of-short-jobs-refused](backlog-of-short-jobs-refused.md).

**How it showed.** A backlog of short-lived series was waiting at the series limit, and the three nodes were restarted one by one. In both of that model's runs, over 60 requests got 400,
and about 90,000 of 270,000 samples were lost. A restart of one node alone lost nothing.

**Cause.** When a series was last heard is no part of a shard's state, so a copy that opens forgets which series came late. They then counted as the sender's own excess.

**Fix.** The series that a copy opens with count as having come then.

**Test.** `TestABacklogStillWaitsAfterARestart`.

**Cost.** After a restart, a late sender that would have got 400 may first get 503, until those series could have retired.
