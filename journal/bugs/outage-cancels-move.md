# An outage of over a minute cancelled a move

**Found by** a model that tried to break the fixes of moves. The limit on a move's retries had brought it in.

**How it showed.** Three of six nodes were paused for 80 s, and the move was cancelled in 3 of 3 runs.

**Cause.** The limit also counted the time for which a shard was merely down.

**Fix.** It begins anew for as long as the map shows a shard that waits for a node.

With no controller the map shows no outage, so the limit also begins anew while none answers. It is there to free the slot for other moves, and those need a controller.

**Tests.** `TestAnOutageDoesNotUseUpAMovesRetries` and `TestAnOutageWithNoControllerCancelsNoMove`.
