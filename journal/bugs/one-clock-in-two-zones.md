# One wrong clock of four kept restarted gateways from running rules

**Found by** the model that tested the core under faults. 0.4.0 passes.

**How it showed.** With four nodes in two zones and one two minutes ahead, 0 of 25 samples were recorded after the gateways had restarted, and a due alert was not sent.

**Cause.** A zone whose two machines disagreed voted for whatever it was asked, so no time ever counted as agreed. The test of the vote had no zone of two machines.

**Fix.** [A vote in one tier](clock-vote-lets-a-minority-win.md).

**Test.** `TestOneWrongMachineIsOutvotedInAnyZones` tries each wrong machine among 3 to 8, in up to four zones.
