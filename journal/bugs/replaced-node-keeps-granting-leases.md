# A cut-off node that was replaced under its id went on granting leases

**Found by** the model that kept the record of requests. Two of three nodes were cut off with a gateway, and one was started again at another address. The near side acknowledged writes,
and the far gateway answered without them for as long as the cut lasted.

**Cause.** The protocol assumes one process for each id, and the leader took silence for the end of the old one. The new process counted as a whole copy, so the second node was dropped as if it alone were missing.

**Fix.** The leader admits no node at a new address while one of its views also has another silent member, unless the old address refuses connections or someone else answers there.
A member that is written off, or that asks for a new address itself, is not silent, so a whole cluster can still move.

**What lost.** Counting every old token as a dropped member. After two crashes and one return, the shard would wait for the second node.

**Test.** `TestANodeIsNotReplacedWhileItMayBeCutOffWithAnother`.

**Cost.** If two nodes are gone and one returns elsewhere, it waits for the other, [unless it has its own folder](moved-nodes-wait-for-a-dead-one.md). **Limits:** a name that moves to another machine is no new address, and two nodes that are replaced at once pass for a move.
