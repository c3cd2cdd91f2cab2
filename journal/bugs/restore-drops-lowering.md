# A restore forgot a lowering of the retention

**Found by** a model that tested the operator's tools. Its script was not kept.

**How it showed.** A lowering that was still waiting never took effect in the restored cluster.

**Cause.** Manifests held only the retention in force.

**Fix.** From feature level 2 they hold the lowering too, and it keeps its remaining wait.

**Test.** `TestARestoreKeepsAPendingLoweringAsFarAsTheFlagsAllow`.
