# A deletion that seemed to spare one of the Operator's replicas took both

**Found by** the model that tested the operator's tools.

**How it showed.** Deleting `x{prometheus_replica!="prom-0"}` succeeded, and took prom-0's samples too.

**Cause.** The guard knew only `__replica__`.

**Fix.** It looks at all three labels that name a replica.

**Test.** `TestADeletionThatSeemsToSpareAReplicaIsRefusedByAnyOfItsLabels`.
