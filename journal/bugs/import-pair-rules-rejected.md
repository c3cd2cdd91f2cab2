# Importing a second replica failed if the pair had a recording rule

**Found by** a model that tested the operator's tools on 0.2.0.

**How it showed.** Exit code 1 and "another value is stored", with nothing lost.

**Cause.** Replicas evaluate a rule at the same times, with slightly different results.

**Fix.** If the load has a replica's label, another value at a stored time counts as the other replica's. Without the label it is still a conflict. It costs nothing.

**Test.** `TestImportOfASecondReplicaLeavesOutItsRulesResults`.
