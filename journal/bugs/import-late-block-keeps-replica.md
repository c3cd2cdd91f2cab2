# A late block that was imported alone kept its series' replica label

**Found by** the second model that tested the operator's tools. [An earlier fix](import-block-by-block.md) caused it.

**How it showed.** `sum(up)` of ten targets was 20 around the late samples, with exit code 0.

**Cause.** A late block went to the plain write route, which keeps such labels, unless its external labels named a replica. In a receiver's blocks the series do.

**Fix.** The route is chosen for each replica label that the series have, and for those that have none.

**Test.** `TestALateBlockLosesItsReplicaLabelToo`.
