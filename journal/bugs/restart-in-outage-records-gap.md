# A restart in an outage makes rules record a gap

**Found by** the model that tested rules. Rules stopped waiting for senders, and `absent` alerts fired.

**Cause.** A new gateway had seen no failed write, so it wrote a beat. That split the outage, and the wait for the first part ran out during the second.

**Fix.** Only a gateway that has just written to every shard ends an outage, and outages that follow within the wait count as one. The first version let rules run before the end was recorded, so a round in an outage now waits up to 0.5 s for the next probe.

**Tests.** `TestARestartDoesNotEndAnOutage`, `TestAShardThatReturnsBrieflyDoesNotEndTheWait`.
