# Two good nodes at new addresses were never admitted while a third was down

**Found by** the model that tested replication. It was a regression of [replaced-node-keeps-granting-leases](replaced-node-keeps-granting-leases.md): the cluster stayed down, and the decommission that the refusal advised was refused too.

**Cause.** The leader could not tell a node that has moved from a replacement whose old process is cut off together with the third node.

**Fix.** A node that has the old process' very folder shows that the process has ended. The map records when the inode of its file `identity` last changed, which no copy of files keeps.
In the script writes go on after 13 s, and after 5 s if one node had stayed up.

**What lost.** Admitting any node that brings a map. A copy of a running node's folder has one too, and gave stale reads.

**Tests.** `TestANodeIsNotReplacedWhileItMayBeCutOffWithAnother` in internal/role/controller/leader, and `TestAFolderIsToldFromItsCopy` in internal/role/process.

**Limits.** A snapshot of the block device passes for the folder itself. A node whose files were copied waits for the third node, [even if its old address refuses connections](rejecting-cut-passes-for-ended.md).
