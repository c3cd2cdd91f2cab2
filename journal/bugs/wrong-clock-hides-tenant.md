# One node's wrong clock hid all of a tenant's samples

**Found by** a model that tested tenants.

**How it showed.** With one node two days ahead and another down, 26 of 30 answers were empty.

**Cause.** The tenant's floor followed the leader's median, which of two clocks was the later.

**Fix.** The leader and the gateways keep a clock that a tie does not move. [One clock](../one-clock.md) has the options and the cost.

**Test.** `TestOneWrongClockOfTwoThatAnswerMovesNobody`.
