# Nodes without their own folders wait although no machine has restarted

**Found by** the model that tested the controllers. It is a cost of taking no refused call for the end of a process, and of [waiting-copy-clears-replacement](waiting-copy-clears-replacement.md).

**How it showed.** Two of three nodes were stopped, and started on copies of their folders at new ports of the same machine. Writes stayed at 503, where an earlier build healed by itself. The README named only machines that had restarted.
The tester saw the same wait with one copy in its old place and one elsewhere after a controller's restart, and with emptied controllers. There the commands that `status` names ended it in 10 of 10 runs, with no sample lost.
While no node is admitted, `status` also has a misleading note about a member with a newer map.

**Cause.** Neither a copied folder nor a silent address shows that the old process has ended.

**Open.** No fix was tried. The leader sees the same if the copies were taken from two nodes that run on, cut off together with a gateway, and to admit them would then give stale answers. The README's row no longer asks for a restart.

**Test.** `TestKnownTwoCopiedNodesAtNewPortsNeedTheOperatorsWord` in internal/role/controller/leader.
