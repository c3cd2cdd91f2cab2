# A saturated gateway slows established dashboards (open)

**Found by** the model that [measured](../scheduler.md#a-gateway-that-is-itself-the-bottleneck) a gateway on one core.

**Cause,** in part. A query waits for a turn before each stretch of its work on the gateway, but holds no core during it. So any number of fresh queries work beside an established one, and Go shares the core evenly among them.
Whether that explains the measured waits was not confirmed; the collector is another suspect.

**Test.** `TestKnownFreshQueriesShareASaturatedGatewayWithEstablishedOnes` counts 50 of 50 fresh queries at work on one simulated core that an established query needs.

**Attempts and guesses.** The measurements list three changes to the waits, none of which cured it. To hold a turn, a query would have to give it up wherever it blocks: on the cache, on another gateway, on memory and on its client.
That changes the path of every query, and was not tried.
