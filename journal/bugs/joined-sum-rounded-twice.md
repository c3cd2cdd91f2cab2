# A sum over a join is rounded twice

**Found by** the model that tested the last fixes to the controller, with a recorder of clients' requests. 0.2.0 has it too.

**How it shows.** `sum by (node) (rate(c[1m]) * on (pod) group_left (node) info)` differed from `exact=true` in the last digit, at 13 of 123 points. The contract allows that, but the page on PromQL says that sums are rounded once.

**Cause.** The nodes sum each pod's series below the join, and the gateway sums those rounded values.

**Not fixed, and not tried.** The join would have to carry unrounded sums, or move every series to the gateway.

**Test.** `TestKnownASumOverAJoinIsRoundedTwice`.
