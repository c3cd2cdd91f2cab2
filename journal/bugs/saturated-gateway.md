# A saturated gateway slows established dashboards (partly open)

**Found by** the model that [measured](../scheduler.md#a-gateway-that-is-itself-the-bottleneck) a gateway on one core.

**Cause.** Most of what a flood cost the gateway was outside the scheduler. Each new text was parsed, planned and counted before it was refused. An admitted query waited for a turn,
but held no core during its work, and its answer was encoded in the class of established queries.

**Fix.** A query keeps its core after its replies, for one turn. It need not say where it blocks, since it loses the core when the turn is over. A long answer is encoded in its query's class.
While the gateway's own cores are flooded, a new text is judged before it is parsed.

**Tests.** `TestFreshQueriesWaitForTheCoreThatAnEstablishedOneHas`, in which 50 of 50 fresh queries began before, and `TestAFloodedGatewayRefusesNewTextsBeforeItParsesThem`.

**Still open.** On real processes [the p99 is no better](../many-gateways.md#a-saturated-gateway). Requests are read and refused outside the scheduler, and a collection leaves too little for that.

## A refusal before parsing counted as no miss

**Cause.** Misses are counted by leaf, and an unparsed text has none.

**Fix.** The gateway counts such refusals by a hash of the text and its times. It parses the third, though admission may still refuse that, and a request that is parsed brings the earlier ones along as misses.
Times that slide by milliseconds do not count together, or they would earn [useless summaries](poller-fills-budget-with-dead-summaries.md). `TestRequestsThatAreRefusedUnparsedCountAsMisses` failed before.

**Cost.** A flooded gateway parses the texts that repeat, and keeps up to 65,536 counts. For five minutes after such a refusal, each query hashes its text and takes a lock. Neither was timed.

**Still open.** The counts are each gateway's own, so a query that is spread over several flooded ones can miss twice on each first: `TestKnownUnparsedRefusalsOnSeveralGatewaysDoNotAddUp`. To add them up, digests would have to carry the hashes.
