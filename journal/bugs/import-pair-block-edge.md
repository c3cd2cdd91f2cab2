# A bucket with both replicas stored a scrape twice at the edges of blocks

**Found by** a model that tested the operator's tools on 0.2.0.

**How it showed.** 71 samples in 200 series lay less than half an interval after the other replica's.

**Cause.** Blocks went in the order of their first time, so the replicas took turns at being first, and a run with nothing stored inside it is not judged.

**Fix.** All of one Prometheus' blocks go before the next one's. It costs nothing.


**Test.** `TestImportOfABucketKeepsToOneReplicaAcrossBlocks`.
