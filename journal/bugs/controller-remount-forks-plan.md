# A controller's old disk replaced the fleet's plan history

**Found by** the model that tested the control plane.

**How it showed.** The only controller committed a version that reached nobody. It then ran for a while on an empty folder, and took a pin, a forbid and a freeze. With its disk back, every member left that history for the log's.

**Cause.** In a fork the log always won.

**Fix.** A term plans, and ends a member's fork, only once half of the nodes that it hears have its plan. If most of all nodes have forked instead, it takes the whole plan of the furthest, and adds empty versions until that is past both
histories, so no version number falls. Until then a gateway that is ahead reports its own plan. The entry is of the kind that begins each term, so no format changes.

**Test.** `TestALogWhoseVersionsReachedNobodyFollowsTheFleetsPlan`, with the log behind the fleet, level with it and ahead, and `TestOneForkedNodeDoesNotOutvoteTheLogWhileTheOthersAreDown`.

**Attempts and guesses.** Adopting when no member has the log's branch fails for one gateway that was off meanwhile, and takes the log's version as soon as it is offered. And a member that is behind learns of a fork only from such an offer, so the first to say so must not be
made to rejoin at once.

**Cost.** A new leader's first version waits until half of the nodes have its last, or for 10 s, and for the other nodes if most of those that are up have forked. If both histories reached members, the commands of the smaller side are lost.
