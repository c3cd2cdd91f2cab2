# A deletion outlived a client that was cut off, and took later samples

**Found by** the third model that kept the record of requests. 0.2.0 has it too.

**How it showed.** A gateway lost the cluster, took a deletion, and then lost its clients. The operator gave up. 40 samples that another gateway acknowledged 7 s later were deleted when the cut healed, in six runs of six.

**Cause.** The hang-up never arrived, so to the gateway the request was still open.

**Fix.** While a deletion runs, the kernel probes its connection each second, and two lost probes end the request.

**Test.** `TestADeletionStopsOnceItsClientIsCutOff`, which fails without the probes.

**What lost.** Stopping when no node has answered for some seconds, as for a pause. That guesses at the client from the cluster, and misses a cut of the client and one primary.

**Cost.** A deletion fails if its client's link is out for 3 s. A proxy that keeps the connection open after its own client has gone cannot be told from a client that waits.
