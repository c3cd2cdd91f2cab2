# A node that has not been wholly ready stops at once

**Found by** a model that tested repairs. A node that had restarted during an outage ended 0.1 s after SIGTERM, and 20 more shards went down.

**Cause.** A node stayed for its peers only if all of its shards had answered since its start.

**Fix.** A node that serves any shard stays while one would go down without it. Until it has been wholly ready, it does not stay for peers that are only catching up or warming.

**Tests.** `TestANodeThatHasRestartedInAnOutageStaysForItsOtherShards`.
