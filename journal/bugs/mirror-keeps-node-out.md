# A flipped bit kept a node from starting, in a cluster that had grown from one node

**Found by** the model that kept the record of requests. It was a regression of [k31-single-node-log](k31-single-node-log.md).

**Cause.** Any mirror file made damage fatal, also in segments that had none, long after peers had every entry.

**Fix.** Damage is fatal only while the node's saved map does not say that writes have several copies.

**Wrong guesses.** The first form asked for the published map, which a node does not have yet when it opens its log. Its test passed, and the script did not.

**Test.** `TestANodeThatWasOnceAloneIsRepairedFromItsPeers` in internal/write/host.
