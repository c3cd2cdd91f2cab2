# A node that failed at every start was never rebuilt

**Found by** the model that tested the control plane. A supervisor started the node every 2 s, and its 768 shards stayed at two copies.

**Cause.** Each doomed process sent a heartbeat before it opened its log, and that began the count of its absence again.

**Fix.** That of [dead-disk-never-rebuilt](dead-disk-never-rebuilt.md), whose count belongs to the id and goes on through restarts and silences.

**Test.** Two cases of `TestANodeThatBeatsButDoesNoWorkIsRebuilt`.
