# A clock step on one machine replayed the past as alerts

**Found by** a model that tested rules.

**How it showed.** After a step of four minutes on a machine with two nodes, three false alerts fired, and no rule ran for over two minutes.

**Cause.** A gateway asked four random nodes, whatever their machines, so the wrong one often had the majority.

**Fix.** Zones vote, and each goes by its machines. [One clock](../one-clock.md) has the options and the cost.

**Test.** `TestNoOneMachineOrZoneMovesTheClockWhoeverElseIsSilent`.
