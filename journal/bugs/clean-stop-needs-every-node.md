# After a stop node by node, one node that stayed away kept shards down

**Found by** the model that tested fleets. Six nodes were stopped a second apart, and five came back. Half of the shards stayed down, where a kill of everything cost 5 s.

**Cause.** Such a stop leaves views of two, and there were two reasons why one member could not resume them.

1. A new leader needed both members, since the missing one might have gone on under a log that the controllers had lost. This also stopped a running cluster:
   one node stalls and is dropped, and then the leader's machine is lost with a second node.
2. If the second node stops while the view is changing, as just after the first has gone, that view never opens. Neither [seal](../outages.md#starting-after-a-careful-stop) counted then, even under the same leader.
   I found that by reading, and took it for the usual case of a slow stop. It is not, since a node with no live peer proposes nothing.

**Fix.** From level 2 a view of two has [arbiters](../arbiters.md). The controller also records since which epoch the view has had only those two members, and a seal counts once any of those views has opened.

**Tests.** `TestAClusterThatWasStoppedNodeByNodeStartsWithoutOne` on real processes. In the simulation, `TestNodesThatWereStoppedInTurnStartWithoutAnyOneUnderANewLeader`,
`TestAViewOfTwoOutlastsTheLossOfAMemberWithTheLeader`, `TestASealCountsThoughTheLastViewOfTheSameTwoNeverOpened` and `TestRandomSlowStopsWithElectionsAndOldDisks`.

**A wrong guess.** `View.Prior` seemed enough for the second part, since it names the last view that opened. But a larger view can open after its primary has proposed to leave it.
`TestASealProvesNothingOnceALargerViewHasComeBetween` gives a stale read if that view is overlooked.

**How long a stop takes.** The manual had stopped saying that a zone or the cluster stops within seconds. That was still true (`TestAZoneStopsWithoutWaiting`, `TestAWaitingNodeStillStops`), and it says so again.
A node does stay for a silent peer while a shard that is in service would go down without it. Leaving after 3 s would turn one failure and one restart into an outage.

**What is left.** At level 1 the start waits as before. A copy that was killed has no seal, and [must wait](crash-after-pause-needs-both.md).
