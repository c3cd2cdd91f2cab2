# `accept-loss` during a move passed over the best copy

**Found by** an earlier model, by reading. It was reproduced in the leader's tests and in the simulation, not on real processes.

**Cause.** The command chose new replicas first, and made its view of those and of the old view. A joiner that had caught up but was in no view yet was left out. So was a member that had just been replaced.

**Fix.** The view also has every live node that the shard had before the command, and those that its view had dropped.

**Tests.** `TestALossIsAcceptedWithEveryNodeThatMayHaveACopy` in internal/role/controller/leader and `TestALossIsAcceptedFromTheLogOfAJoiner` in internal/write/sim. Both fail without it. No cost.
