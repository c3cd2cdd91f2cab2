# A sum over a join was rounded twice

**Found by** the model that tested the last fixes to the controller, with a recorder of clients' requests. 0.2.0 has it too.

**How it shows.** `sum by (node) (rate(c[1m]) * on (pod) group_left (node) info)` differed from `exact=true` in the last digit, at 13 of 123 points. The contract allows that, but the page on PromQL says that sums are rounded once.

**Cause.** The split pushes the sum under the join, and the leaf rounded each group before the gateway added them up. Those groups are pods if the gateway joins, and classes of pods if the shards do. That choice follows the sizes last seen, so a first guess that one of the two paths was at fault was wrong. Sums under `and`, `unless` and `label_replace` were rounded twice as well.

**Fix.** Such a leaf returns a second series for each group, with what the rounding took. It has one more label, which no query can name. So it passes through the join as its group does, in either evaluator, and the sum above takes it in. No message changes.

**Cost.** The gateway joins up to twice the series, unless the sums are whole numbers. A leaf that a query uses both under a join and by itself is read twice.

**Test.** `TestASumOverAJoinIsRoundedOnce` compares each way with the sum that has no join, bit for bit.
