# The flag that a refused import advised took `cluster` from every block

**Found by** a model that tested users' reports.

**How it showed.** A bucket had a ruler's blocks, whose `Watchdog` the cluster had with `cluster="eu"` from a Prometheus. The error advised `--label cluster=`. With it all history lost that label, and `sum(sessions)` was 4, not 2.

**Cause.** A rule's result passed for a target. And `--label NAME=` meant both "this is another Prometheus" and "drop this label from all blocks".

**Fix.** Where blocks state their labels, a result with further labels is another evaluator's. "Another Prometheus" is now `--keep-labels`, which changes no label.
Advice is tried on every source before it is given, and a flag that strips a label which the cluster has is refused. See [the decision](../import-compares-both-ways.md).

**Test.** `TestAnImportComparesItsTargetsWithTheClustersInBothDirections`.
