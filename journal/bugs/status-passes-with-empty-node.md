# `status` passes just after a node has restarted on an empty disk

**Found by** a model that tested the leads. It exited with 0 in 6 of 6 tries, and `roll` went on to the next node.

**Cause.** Both counted copies by the map, which still had the old process's views.

**Fix.** If the map shows every copy, the probe asks each node whether it has caught up since its start. One that has not, or that does not answer the gateway in 3 s, gets a trouble. That costs one call to each node.

**Tests.** `TestStatusDoesNotPassWhileANodeLacksItsCopies`.
