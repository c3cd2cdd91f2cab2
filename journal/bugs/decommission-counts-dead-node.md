# A decommission that counted a dead node never ended, and blocked the rebuild

**Found by** the model that tested the control plane. With one of four nodes dead, the decommission of a live one was accepted. Nothing could then take a third copy.

**Cause.** The three nodes that must remain were counted whether up or down, and only once.

**Fix.** A live node may leave only if three others are up. If too few are left later, because one is lost or stuck, the leader calls the decommission off and the command fails.
A dead node may still be decommissioned while others are down, since that is the way out of a double loss.

**Tests.** `TestADecommissionNeedsThreeNodesThatAreUp` and `TestADecommissionIsCalledOffIfTooFewNodesAreLeft`. No cost.
