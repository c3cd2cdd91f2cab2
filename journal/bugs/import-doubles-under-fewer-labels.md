# An import of Thanos Receive's blocks counted the overlap twice

**Found by** two models, which tested the operator's tools and users' reports.

**How it showed.** Receive puts `tenant_id` and `receive` on its blocks, and senders send neither. The history went to other series, so `sum(up)` of five targets was 10 throughout the overlap, with exit code 0.

**Cause.** The label check looked only for series with all the labels that the import would give, so it never saw a target with fewer.

**Fix.** It looks for the labels of the block's index, and lets each external one be equal or absent. See [the decision](../import-compares-both-ways.md).

**Test.** `TestAnImportComparesItsTargetsWithTheClustersInBothDirections`.
