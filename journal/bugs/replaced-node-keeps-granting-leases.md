# A cut-off node that was replaced under its id went on granting leases

**Found by** the model that kept the record of requests. Two of three nodes were cut off with a gateway, and one was started again at another address. The near side acknowledged writes,
and the far gateway answered without them for as long as the cut lasted.

**Cause.** The protocol assumes one process for each id, and the leader took silence for the end of the old one. The new process counted as a whole copy, so the second node was dropped as if it alone were missing.

**Fix.** The leader admits no node at a new address while one of its views also has another silent member, unless the old address refuses connections or someone else answers there, which [was no proof](rejecting-cut-passes-for-ended.md).
A member that is written off, or that asks for a new address itself, is not silent, so a whole cluster can still move.

**What lost.** Counting every old token as a dropped member. After two crashes and one return, the shard would wait for the second node.

**Test.** `TestANodeIsNotReplacedWhileItMayBeCutOffWithAnother`.

**Cost.** If two nodes are gone and one returns elsewhere, it waits for the other, [unless it has its own folder](moved-nodes-wait-for-a-dead-one.md).

**Three ways around that rule** showed on real processes, each as a 204 on the near side and an answer without that write on the far one. Confirming reads does not help, since the two old processes confirm each other's.

| way | fix | test |
|---|---|---|
| both far nodes are replaced at once, which passed for a move | one that asks for a new address still counts as silent, unless its old process has ended or the whole view moves | `TestTwoNodesThatMayBeCutOffTogetherAreNotBothReplaced`, `TestAWholeClusterMayMove` |
| the name goes to another machine, with an empty folder | an address shows that its last listener has ended only within one boot and network namespace, which members now name | `TestANameThatMovesToAnotherMachineDoesNotShowThatItsNodeHasEnded` |
| the same with a copy of the files, which has a map and needs no controller | it also sends no frames until the map has it | `TestACopyOfAFolderOnAnotherMachineIsSilentUntilItIsAdmitted` |

In all three the write now gets 503. That left [a race](replacement-races-spreading-cut.md), and made [two nodes wait for each other](two-nodes-wait-for-each-other.md).

**Open, and why no fix is possible.** A snapshot of the block device on another machine shows what the node itself shows after a reboot: its own folder, a new boot id. With a second node silent, that node must be admitted,
since two that are down wait only until one returns. So the snapshot is admitted too: `TestKnownASnapshotOfARunningNodePassesForItsRestart`. The two old processes see only a third node and controllers that are down, and must answer then.

Copies of all members of a view likewise pass for a cluster that has moved: `TestKnownCopiesOfAllRunningNodesPassForAMove`. The new side cannot tell old machines that are off from ones that are cut off.
Asking for the operator's word there would close it for copies of files, but 0.2.0 moved without one, and [the wait was reported as a bug](moved-cluster-never-starts.md).
