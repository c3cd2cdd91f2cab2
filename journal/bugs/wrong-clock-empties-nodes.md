# Ten seconds of one wrong clock moved current samples off every replica

**Found by** a model that tested the bucket.

**How it showed.** 2,400 of 9,600 samples of the last hour left the nodes, and their query failed once the bucket was down.

**Cause.** The horizon never goes back, and it followed the primary's own clock.

**Fix.** It follows the map's clock, as the retention floor does. [One clock](../one-clock.md) has the options and the cost.

**Test.** `TestTheHorizonFollowsTheLocalRetention`.
