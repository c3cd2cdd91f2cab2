# A query that had lost its summary was refused after two minutes

**Found by** the model that listed the known bugs from the documents.

**How it showed.** Under overload a query was spared for two minutes after its summary last answered. If the next one took longer to warm, or there was none, the swap cost it a 503.
From three quarters of the file descriptors it was refused at any time.

**Cause.** The exemption was a fixed time, and the refusal for descriptors came before the query was parsed.

**Fix.** It is never refused while the plan has a summary for it that has yet to answer, which covers the loss of both warm replicas. With no successor it is spared for as long as it keeps coming,
with pauses under ten minutes, unless it would wait past the longest timeout or its class has as many queries open as the gateway can hold. Admission decides about descriptors, and treats it as a rule.

**Test.** `TestADisplacedQueryIsSparedUntilItsNextSummaryIsWarm` and `TestAQueryWhoseSummaryIsGoneIsSparedWhileItKeepsComing`.

**Still open.** Beyond seven eighths of the descriptors every read is refused: `TestKnownADisplacedQueryIsRefusedWhenNearlyNoDescriptorIsLeft`. To admit more would let a plan change stop writes.
Admitting displaced queries up to a share of their own would pass that test, whose connections are other people's. It was not built, since it leaves the case that a swap causes: their own pile.
An exact read that takes the cluster over two minutes still times out.

**Attempts and guesses.** Sparing such queries without any bound would let them pile up when the budget is full, which is when summaries go.

**Cost.** More queries are admitted in a flood, and others are refused in their place.
