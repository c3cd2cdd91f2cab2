# A sender that always lagged kept a rule backing off

**Found by** a model that tested the rules.

**How it showed.** 134 of 150 samples were wrong 80 s after a backlog's end.

**Cause.** The whole rule backed off, until no late sample at all had come for 20 s.

**Fix.** Only the times that keep changing wait, and only while late samples come for them. [The design](../repair-by-times.md) has the options.

**Test.** `TestOnlyTheTimesThatKeepChangingBackOff`.
