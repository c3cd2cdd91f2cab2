# `unpin` and `forbid` did not undo a pin of the same query

**Found by** the model that tested the control plane. `pin 'sum by (job) (m)'` pinned the summary of `sum by (job, zone) (m)`, which stayed pinned.

**Cause.** A pin accepted a finer summary, and the other commands looked only at those that fit.

**Fix.** That of [pin-shared](pin-shared.md): a pin gets a summary of its own leaf.

**Test.** `TestAPinLeavesAFinerSummaryAlone`.

**Cost.** A further summary, where a finer one would have answered.
