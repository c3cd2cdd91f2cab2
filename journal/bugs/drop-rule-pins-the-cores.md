# A slow drop rule kept a gateway busy after its writes were given up

**Found by** a model that tested the walls between tenants.

**How it showed.** With `(?:[ab]*[ab]*[ab]*[ab]*){1000}[cd]` and labels of 16,000 bytes, no write got a reply, and the gateway worked on for minutes after the rule's removal.

**Cause.** Matching looked at no deadline, and one value took seconds. Reads and summaries had the same flaw within one value.

**Fix.** A long match can be interrupted. After 20 ms a write matches in its tenant's turns, and at its deadline it gets 503. A selection takes a long match up again in its next slice. To refuse slow rules would have refused `.*(300 names).*` too.

**Test.** `TestSlowRulesStopAtAWritesDeadline`, `TestALongMatchCanBeGivenUp`, `TestASelectionCanBeStoppedWithinOneLongMatch` and `TestOneLongMatchHoldsUpNoOtherSummary`.
