# A query that had lost its summary was refused after two minutes

**Found by** the model that listed the known bugs from the documents.

**How it showed.** Under overload a query was spared for two minutes after its summary last answered. If the next one took longer to warm, or there was none, the swap cost it a 503.
From three quarters of the file descriptors it was refused at any time.

**Cause.** The exemption was a fixed time, and the refusal for descriptors came before the query was parsed.

**Fix.** It is never refused while the plan has a summary for it that has yet to answer, which covers the loss of both warm replicas. With no successor it is spared for as long as it keeps coming,
with pauses under ten minutes, unless its class has as many queries open as the gateway can hold. Admission decides about descriptors, and treats it as a rule.

**Test.** `TestADisplacedQueryIsSparedUntilItsNextSummaryIsWarm` and `TestAQueryWhoseSummaryIsGoneIsSparedWhileItKeepsComing`.

**Beyond seven eighths of the descriptors** every read was refused unseen. Such queries now have a sixteenth of their own, whoever holds the rest:
`TestAQueryReachesTheEngineWhenNearlyNoDescriptorIsLeft` and `TestTheLastDescriptorsAreForQueriesThatHaveLostTheirSummary`.

**An exact read of over two minutes** timed out. Admission now lifts that limit, and with it went the refusal of one that would wait so long. The client's `timeout` still holds:
`TestOnlyItsClientTimesOutAQueryThatHasLostItsSummary`. So such a query runs for as long as its client stays, unless an operator cancels it. Every query sets one more timer and two write deadlines, which was not timed.

**Still open.** Their own pile: `TestKnownDisplacedQueriesThatHoldTheLastDescriptorsAreRefused`. Each waiting client holds a descriptor, so with enough of them either a query or a write is refused.
The promise forbids both, and writes go first.

**Attempts and guesses.** Sparing such queries without any bound would let them pile up when the budget is full, which is when summaries go.

**Cost.** More queries are admitted in a flood, and others are refused in their place.
