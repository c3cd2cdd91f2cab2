# A pair's histogram mixed scrapes a little after it gained a bucket

**Found by** the model that tested the fixes to pairs, with two Prometheus servers at 3 s that it paused now and then.

**How it showed.** The preferred replica had a hole after its fifth scrape with a new bucket. For 3.5 s, the buckets were of different scrapes.

**Cause.** [The new bucket followed `+Inf`](pair-layout-change-mixes-buckets.md) for four scrapes. But ten gaps tell a stream's interval, so the two could differ on what is a hole for longer.

**Fix.** After a gain, it follows for ten scrapes.

**Test.** `TestANewBucketFollowsTheTotalUntilItsIntervalIsSettled` replays those times, and fails without the fix.
