# The third node's restart passed for a move of the whole view

**Found by** the model that tested the fixes to replication.

**How it showed.** Two nodes were cut off with a gateway, and their empty replacements waited. The third restarted at a new address with its own folder, and both were admitted. The far gateway then lacked 48 of 48 writes.

**Cause.** Any request for a new place counted towards [a cluster that moves](replaced-node-keeps-granting-leases.md).

**Fix.** Only a copy of a folder counts. A node with its very folder is the same node, and an empty one has not moved.

**Test.** `TestAViewMovesOnlyIfEveryMemberBringsACopy` in internal/role/controller/leader, which fails without it.

**Cost.** A move that mixes copies with other folders, and a view whose nodes all return empty on restarted machines, need [the operator's word](two-nodes-wait-for-each-other.md).
A new leader that had admitted no node took no command, so that word could not be given. Requests now start its 30 s of listening too: `TestANewLeaderTakesTheOperatorsWordThoughItHasAdmittedNoNode`.
