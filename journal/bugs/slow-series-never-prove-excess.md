# Series that come just over every five minutes never prove an excess (open)

**Found by** the model that tested the quota's fixes. 100 series came every 300.01 s under a quota of 110. An added target of 80 stayed for all of 700 s. At 299.99 s it was cut back. 0.4.0 does not have it.

**Cause.** Series on probation are evicted only if others are proved to have gone on. `presenceAt` takes a gap of over five minutes for an end, while those series still count as active.

No fix was tried. It would allow a tenth more there, and read that much further back. No sample is lost.

**Test.** `TestKnownASeriesWithGapsOfJustOverFiveMinutesIsNeverProved`.

**Later.** [Headroom](../quota-headroom.md) replaced this mechanism, and ended what was still open here.
