# A late firing was never sent if its turn passed while its gateway was down

**Found by** the model that tested clients, in a random test that killed all gateways twice. `ALERTS` had the firing, and Alertmanager got only its resolution. 0.4.0 does that too.

**Cause.** [Turns](j39-earlier-firings-unsent.md) were fixed times of the wall clock, and nothing noted whether anyone had been there to send them.

**Fix.** From feature level 2, the state has `told`, the time up to which turns have been sent. The owner saves it 2 s after each firing or pause begins. A new owner moves an alert's first turn after that time to the present, if it is overdue, and the later ones by as much.

**Not chosen.** Going by the last evaluation. That can be an interval old, so a clean takeover would have repeated a firing after its all-clear.

**Cost.** One more save for each turn. A firing can come twice if its owner could not save.

**A bug that it caused,** found and mended by the model that tested it. At intervals of 1 or 2 s, a restart paged again for 16 of 144 short firings that had been sent as they fired.
Only a firing that was first seen by the round that ended it has a turn. `TestANewOwnerRepeatsNoShortFiringThatWasSentAsItFired`.

**A mistake on the way.** The test first demanded an all-clear between two firings after any restart. But none is sent while rules pause after an outage, so the second firing then follows the first directly.

**Test.** `TestARestartNeitherSkipsNorRepeatsATurn`.
