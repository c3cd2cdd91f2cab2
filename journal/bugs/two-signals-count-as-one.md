# A test's second signal was lost

**Found by** a run of the suite at a load of 160 on 32 cores. In `TestAWaitingNodeStillStops`, a node went on waiting after its second SIGTERM.

**Cause,** inferred from the logs. The test could send both within milliseconds. A signal that is still pending takes in another of its kind, so a node that has not run in between sees one.

**Fix.** The test waits for the node's word on the first. Its demands are the same.
