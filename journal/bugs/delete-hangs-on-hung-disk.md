# A deletion waits for ever for a node whose disk hangs

**Found by** a model that tested repairs. The command gave up after 180 s.

**Cause.** The gateway waited for each replica to prepare until it was marked down. A node with a hung disk goes on sending heartbeats.

**Fix.** The gateway stops waiting for a node that has left the views. A node that cannot be dropped gives up by itself once its log has hung for about 10 s, and the deletion then commits or gets 503 as usual.

**Tests.** `TestADeletionGoesOnWithoutANodeThatIsUpButHasBeenDropped`, `TestPreparingADeletionEndsOnlyIfTheDiskHangs`.
