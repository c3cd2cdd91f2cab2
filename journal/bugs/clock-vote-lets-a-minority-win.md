# One machine of four moved the gateways' clock for good

**Found by** the model that tested the core under faults. [The one clock](../one-clock.md) caused it; 0.4.0 passes.

**How it showed.** Four nodes were in two zones, and one was two days ahead. After the other three had been paused for 13 s, 90 of 90 answers of a tenant were empty, and `absent(up)` fired.

**Cause.** The vote had two tiers, and in each exactly half could decide while the rest was silent. That makes a quarter. Afterwards the wrong machine's zone was tied, and voted to stay.

**Fix.** There is one tier. A zone's vote is shared by its machines, and a move takes over half of the whole, silent or not. Half can only confirm a guess.
One vote for each machine would be simpler, but would let the largest of three zones decide.

**Cost.** While exactly half of the vote is silent, a gateway that starts with a wrong clock is not put right, and runs no rules.

**Tests.** `TestAMachineThatAnswersAloneMovesNoClock`, `TestHalfOfTheVoteConfirmsAGuessIfLessDisputesIt`.
