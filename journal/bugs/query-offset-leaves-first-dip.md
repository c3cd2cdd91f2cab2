# A `query_offset` does not cover the first seconds of an outage

**Found by** the model that fixed [a cut-off gateway's dip](cut-off-gateways-sender-dips.md). 4 or 5 of 361 samples stayed wrong with an offset of 10 s.

**Cause.** An outage begins at the last beat, which comes up to about 3 s after writes stop. Rules evaluated those seconds without a check, although they knew of the outage by then.

**Fix.** A rule checks its senders from 4 s earlier, as far as its offset reaches. Moving the start of the outage was written first and dropped: it would make older samples pass for recent.

**Tests.** `TestAQueryOffsetCoversTheSecondsBeforeAnOutageIsNoticed` in internal/rules/ruler.
