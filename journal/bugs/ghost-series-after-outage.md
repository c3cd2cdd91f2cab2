# A short outage still leaves recorded series that nothing ends

**Found by** a model that tested the fixes of alerts. In 3 of 6 runs, `topk(1, load)` showed a second series for 40 to 132 s.

**Cause.** While shard 0 was down, results were written without being saved first. The next owner looked once for its predecessor's samples. By reading, those could still be on their way.

**Fix.** Nothing is written until its result is saved. A save that fails is repeated with the same result, since it may have taken effect. `ALERTS` waits in the state, and alerts evaluate the recording rules that they read themselves. The same case then passed 6 of 6 runs.

**Cost.** Recording stops while shard 0 is down, and is made up afterwards.

**Still open.** A result of over 20,000 series, or of a group whose state is too large, is written unsaved, since every gateway would have to copy it from one shard. So are over 10,000 waiting samples of one rule's `ALERTS`.

**Tests.** `TestATimeHasOneResultIfItsOwnerDiesWhileNothingCanBeSaved` and `TestAlertsGoAheadOfTheRulesThatCannotSaveTheirResults` in internal/rules/ruler.
