# Two nodes that are decommissioned while they are only cut off go on answering (open)

**Found by** the model that compared the limits with the promises, by reading. The simulation shows it: `TestKnownTwoCutOffNodesThatAreDecommissionedAnswerOn`.

**How it shows.** Two of a shard's nodes are cut off together, and the operator decommissions both. The third goes on and acknowledges a write. The two still confirm each other's reads, which lack it.

**Why no fix is possible.** The near side sees exactly what it would if both had been destroyed, and there the command must end the wait, or the shard is lost with them.
The far side sees what it would if the third node and the controllers were down, and there queries must go on. No message passes between the two. Only the operator can tell, so the command is their word.
