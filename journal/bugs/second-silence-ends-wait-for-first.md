# If a gateway died twice, rules recorded over the holes of its first silence

**Found by** the model that tested clients. A collector's gateway was down from 0 to 20 s and from 26 to 66 s, and 5 of 79 recorded samples were wrong. Under 0.4.0, 29 were.

**Cause.** The first silence ran out while the gateway was down again, when no sender could try. The search for holes then began at the second, and took the first's for the usual gap.

**Fix.** `Lasting` joins a silence with those that it has cut short, up to five minutes in all. Beyond that the search for holes is not made.

**Cost.** That search covers a longer stretch.

**Test.** `TestASilenceLastsWhileAnotherKeepsItsSendersFromTrying`.
