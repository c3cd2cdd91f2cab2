# Two wrong clocks of five moved a gateway's

**Found by** the model that tested the core under faults.

**How it showed.** In stretches of 10 s, 38 of 140 answers of a tenant were empty.

**Cause.** The gateway followed a random panel of three machines in each zone, which the two wrong ones won whenever both were drawn.

**Fix.** Only a vote of all nodes sets or moves the clock. The panel tells whether one is needed.

**Cost.** One small call to each node when a gateway starts, and every 10 s while clocks are over 250 ms apart.

**Test.** `TestAMinorityThatFillsThePanelMovesNoKeeper`.
