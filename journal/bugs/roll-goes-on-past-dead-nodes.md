# `roll` goes on past nodes that never came back

**Found by** a model that tested the operator's tools. With a mistyped flag, it left seven nodes of nine dead.

**Cause.** After `--rebuild-after` a dead node leaves the list of members, and `roll` waited only for members.

**Fix.** It also waits for the nodes that were taken out for being down, and names them when `--wait` ends.

**Tests.** `TestANodeThatWasTakenOutForBeingDownIsStillAwaited`.
