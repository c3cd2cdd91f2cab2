# Sums leave their summaries when an upgrade is finalized

**Found by** `e2e/upgrade` with `-previous` set to 0.4.0. No release has it.

**How it showed.** Now and then the test failed with "a panel left its summary", just after the cluster reached level 2. Answers were right, but every `sum` and `avg` took the exact path at once.

**Cause.** [Each level adds in its own way](loss-byte-reaches-last-release.md), and a summary answered only reads of its kind. So every node dropped those summaries at the same moment. A gateway that learned of the level before or after a node was turned away too.

**Fix.** A node keeps the former summary, with full upkeep, until its successor is whole and a minute has passed. It answers reads of level 1, and those of level 2 on shards that the successor does not cover. For those its rows are converted: the error's lowest byte becomes the record, and counts as lost unless it was 0. If that may show, the gateway reads the terms. No message or file changes.

| option, reasoned and not built | why not |
|---|---|
| keep level 1's summary for good | Its sums would never be mended. |
| let the successor answer reads of level 1 | Its errors lack eight bits, and that gateway would not know. |

**Cost.** Twice the memory and upkeep for those summaries meanwhile, of which the planner is told half. It was not measured. Until the successor covers a read, the answer may have [level 1's error](sum-of-extremes-varies.md).

**What is left.** A node over its summary budget drops former summaries first, so their queries can still take the exact path. A node that restarts meanwhile has only the successor, and relies on the other warm replica.

**Tests.** `TestSumsKeepTheirSummariesWhenAnUpgradeIsFinalized` turns backfill off, and then finalizes. `former_test.go` steps one node through the change.
