# One machine that restarted with a wrong clock stopped every rule

**Found by** a model that tested rules.

**How it showed.** With one of three machines two minutes behind, 216 to 240 of 240 recorded samples were missing.

**Cause.** Its gateway and its node had two of four votes, and a tie went to the gateway. Its beats in the past then passed for outages.

**Fix.** A gateway has no vote of its own, and a machine has one. [One clock](../one-clock.md) has the options and the cost.

**Test.** `TestAProcessThatStartsOnAWrongMachineIsOutvoted`.
