# A saturated gateway slows established dashboards (partly open)

**Found by** the model that [measured](../scheduler.md#a-gateway-that-is-itself-the-bottleneck) a gateway on one core.

**Cause.** Most of what a flood cost the gateway was outside the scheduler. Each new text was parsed, planned and counted before it was refused. An admitted query waited for a turn,
but held no core during its work, and its answer was encoded in the class of established queries.

**Fix.** A query keeps its core after its replies, for one turn. It need not say where it blocks, since it loses the core when the turn is over. A long answer is encoded in its query's class.
While the gateway's own cores are flooded, a new text is judged before it is parsed.

**Tests.** `TestFreshQueriesWaitForTheCoreThatAnEstablishedOneHas`, in which 50 of 50 fresh queries began before, and `TestAFloodedGatewayRefusesNewTextsBeforeItParsesThem`.

**Still open.** On real processes [the p99 is no better](../many-gateways.md#a-saturated-gateway). Requests are read and refused outside the scheduler, and a collection leaves too little for that.
A text that is refused before it is parsed counts as no miss: `TestKnownAQueryThatIsRefusedUnparsedCountsAsNoMiss`.
