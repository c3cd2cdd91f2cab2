# A rule with a large result was evaluated, but never repaired

**Found by** a model that tested moving data. A rule recorded 6,000 series with long labels on a gateway of 256 MiB. Each try to repair it failed at the same limit.

**Cause.** Four passes run at a time, and each could read only a quarter of the largest result from a node.

**Fix.** A pass that fails so at a single time runs alone from then on. It may read as much as all four together, also from one node. That is twice the largest result, so one that large can still fail after its first revision.

**Tests.** `TestAResultThatIsTooLargeForOneOfSeveralPassesIsRepairedAlone`.
