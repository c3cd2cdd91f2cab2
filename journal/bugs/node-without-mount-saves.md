# A node that lacked the mount saved on its own disk

**Found by** an earlier check of the bucket. It was a known issue.

**How it showed.** `bucket sync` failed, but `status` and the alerts said nothing, and old samples could leave the node for a folder that only it saw.

**Cause.** The folders' identities were compared only after the saves, by the gateway.

**Fix.** From feature level 2, a node uses a folder only once most of three nodes have found the same identity there. A node also forgets the head that it has read when the identity changes, since it knew that head only by its number.

**Cost.** One round of calls after each start. With two nodes, both must answer it.

**Test.** `TestANodeThatLacksTheMountDoesNotCountAsSaved`, which now also requires that the node saves nothing.
