# One query's unpin took another's pin

**Found by** the model that tested stale summaries. After `pin avg(b)`, `pin sum(b)` and `unpin sum(b)`, nothing was pinned.

**Cause.** A pin took any summary that answered its leaf, and was one flag that did not say whose it was.

**Fix.** A pin takes only a summary of its own leaf. Each summary lists the queries that pin it, as hashes of their canonical texts, and an unpin takes out its own.
A query with no pin of its own that is exactly the expression which `plan` shows takes out all, since an operator may not know who pinned it.

**What lost.** Keeping the owners in the policy. That is whole in every delta, and a plan can have 100,000 pins.

**Tests.** `TestACommandTakesBackOnlyItsOwnPins` and `TestAPinIsUndoneAfterItsQuerysLeavesHaveChanged`.

**Cost.** Plans have format 2, with 8 bytes for each pin and forbid. A delta with no owners is still written as version 1, because a replayed one must keep its hash.
