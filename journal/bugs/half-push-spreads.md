# A half push reached a third node after the controller had died

**Found by** `TestHalfPush/OnEveryShard`, twice, on a crowded machine. No answer was wrong.

**How it showed.** Two of five nodes had the version at the controller's death, and three had it 6 s later. One of twelve runs repeated that, with a log line on each fetch from a peer.

**Cause.** The controller had also pushed map 30 to only some nodes. A node with map 29 fetched it from a peer, and got the peer's plan with it.
That is right: a map may change a node's witnesses, and the plan of its time stands in for what the old ones knew. The fault was in the hook that stops the push.

**Fix.** The halting leader gives all nodes the map that it had when the push began, gives them no later one, and dies once they have it. The test's assertions are unchanged.

**Test.** `TestAHaltedPushLeavesAllNodesWithOneMap`, which fails without the fix.

**What lost.** Sending a map between peers without the plan, which breaks the rule above. Waiting until all have the newest map, which may never be so in a large fleet.
