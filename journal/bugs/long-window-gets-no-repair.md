# A window longer than retention got no repair

**Found by** a model that tested the manual's exceptions.

**How it showed.** In a cluster that was a minute old, a rule with `[30d]` lacked a backlog at 20 of 20 times.

**Cause.** A time was barred if its window reached past the floor, whether or not a sample had been there.

**Fix.** A pass asks the shards for the first sample that each selector has ever had. A time is barred only if its window overlaps the stretch from there to the floor, and the rule then says so. [The design](../repair-by-times.md) has the options.

**Test.** `TestAWindowThatIsLongerThanRetentionIsRepairedUntilASampleExpires` and `TestARuleHearsOfTheFirstSampleLongAfterItHasExpired`.
