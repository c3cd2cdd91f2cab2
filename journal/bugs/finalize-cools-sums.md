# Sums leave their summaries when an upgrade is finalized

**Found by** `e2e/upgrade` with `-previous` set to 0.4.0. No release has it. It is open.

**How it shows.** Now and then the test fails with "a panel left its summary", just after the cluster reaches level 2. Answers are right, but every `sum` and `avg` takes the exact path at once.

**Cause.** [Each level adds in its own way](loss-byte-reaches-last-release.md), and a summary answers only reads of its kind. So every node drops those summaries at the same moment, and warms new ones. A gateway that learns of the level before or after a node is turned away too.

**Test.** `TestKnownSumsLeaveTheirSummariesWhenAnUpgradeIsFinalized` turns backfill off, and then finalizes.
