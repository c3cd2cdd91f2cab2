# A replacement was admitted just after a cut, and the far side answered stale

**Found by** the model that tested the fixes to replication.

**How it showed.** A node's replacement started within 2 s of the cut of a second node and a gateway. 48 of 48 writes got 204, and the far gateway answered without them for as long as the cut lasted.

**Cause.** [The rule](replaced-node-keeps-granting-leases.md) took a peer that had been heard within 2 s for present. That is a guess from timing, and no fence: the peer was already cut off, and went on confirming reads with the old process.

**Fix.** The leader first marks the old process as shunned in the map. Nodes take no frames from it, and their heartbeats name the marks that they act on. The replacement is admitted only once every other member of its views has named this one.
Frames name their sender's folder and network, so the old process stays shut out afterwards, also where its address still leads to it.

**Tests.** `TestAReplacementWaitsUntilItsPeersShunTheOldProcess` in internal/role/controller/leader, and `TestFramesOfAProcessThatIsBeingReplacedAreIgnored` in internal/write/host.

**Cost.** About 25 bytes and a look-up in the map for each frame between nodes. Such a replacement is admitted no sooner than 4 s after its predecessor's last heartbeat.
