# A sum over a join is rounded twice

**Found by** the model that tested the last fixes to the controller, with a recorder of clients' requests. 0.2.0 has it too.

**How it shows.** `sum by (node) (rate(c[1m]) * on (pod) group_left (node) info)` differed from `exact=true` in the last digit, at 13 of 123 points. The contract allows that, but the page on PromQL says that sums are rounded once.

**Cause.** Not found. The finder thought that the gateway sums each pod's rounded sum from the summary. But in my first two tests that answer equalled the sum with no join, so the exact path is the likelier one to round twice.

**Not fixed, and not tried.**

**Test.** `TestKnownASumOverAJoinIsRoundedTwice`.
