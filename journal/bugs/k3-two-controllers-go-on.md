# Two restarted controllers could lose a command that had been confirmed

**Found by** an earlier model, by argument.

**How it showed.** `retention` was confirmed, and the controllers were killed. Two came back on disks from before it, and went on after 2 s without the third. The old retention was back, and would have deleted samples.

**Cause.** A new leader makes up for an old log from the fleet, but the command was confirmed once it was in the log, up to a second before the nodes had it. Views and steering commands were safe: their callers wait for the map or the plan.

**Fix.** `retention` and `decommission` return only once most of the members that the leader serves have the map with the change. A gateway that decommissions itself does not wait, since it would be stopped before the reply.

**Test.** `TestACommandOutlastsTwoControllersThatGoOnFromOldDisks`.

**Attempts and guesses.** Waiting for the third controller would let a power cut that destroys one machine end the group, and does nothing for a single controller.

**Cost.** One more round trip for those commands.
