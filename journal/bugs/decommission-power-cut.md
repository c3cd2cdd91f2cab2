# A power cut during a decommission lost acknowledged samples

**Found by** the model that tested the control plane.

**How it showed.** Two live nodes of five were being decommissioned when every process was killed. A third came back with an empty or old disk, and the two
booted 40 s later. The third led their common shards alone, 815 of 2,000 samples were lost, and the two good copies were turned away.

**Cause.** The protocol took "leaving, and marked down" for the operator's word that a node is gone for good. But a healthy node that is being emptied is leaving too,
and is marked down after 4 s of silence. Recovery then left the two out of its rule of two intact logs. The fence and the list of dropped members made the same inference.

**Fix.** The operator's word is a fact of its own, `Member.WrittenOff`. Only a decommission that is given while the node is down sets it, and the node's next heartbeat
clears it. A map of 0.2.0 has no such mark, so it writes no one off.

**Tests.** `TestLeavingNodesAreWaitedForAfterAPowerCut`. The simulation had no controller that marks nodes down, so it could not find this. It has one in
`TestRandomFaultsWithAnOperator` and its two siblings, with decommissions of live nodes under every fault. Before the fix, and with no empty starts, 3 of 1,500 seeds
gave a stale read, 5 of 1,500 in wide views, and 1 of 1,000 with losses of the controllers' log.

**Cost.** If two nodes of a shard die for good after their decommissions began, the operator must give the commands again. The waiting command says so.
