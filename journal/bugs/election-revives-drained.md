# An election just after a drain revived an unused summary

**Found by** the model that tested the control plane. The reason given was "asked for again while draining", with no query for five minutes.

**Cause.** The leader's notes have one age, which is that of the drain only once the drain is known. The next leader took it for the drain's in any case, and so found the last use after it.
It also moved each last use forward by the age of the notes, which could carry that past a real drain.

**Fix.** A flag says that the age is a drain's, and a use that was before the drain stays there. A drain has its time at once, and not a round later, so a query just after it does revive the summary.

**Tests.** `TestAnElectionRevivesNothing`, with an election at each of the first 25 seconds, and `TestAUseJustAfterADrainRevivesItAcrossAnElection`.

**Cost.** The notes have version 3. Those of version 2 are read, and a drain in them starts its minute again.
