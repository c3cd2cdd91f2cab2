# A node that had been dead for a while could not be decommissioned

**Found by** the model that tested the control plane. The command said that there is no such node, and the node could rejoin on its old folder.

**Cause.** A lost node, or a gateway that had long been down, was taken out of the map without a trace.

**Fix.** The map lists the latest 4,096 such ids as `forgotten`, and the command moves one to `departed`. A mistyped id is still refused. So is one that 0.2.0 took out.

**Test.** `TestANodeThatWasRebuiltCanStillBeDecommissioned`. No cost.
