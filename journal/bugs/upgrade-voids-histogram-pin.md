# The upgrade voided a pin or forbid of `histogram_count(sum(h))`

**Found by** the model that tested upgrades and the plan. `plan` still listed both, but the pinned query took the exact path, and the forbidden one earned a summary of its samples.

**Cause.** Such a query now reads raw samples, for [the warning about counter resets](k9-warnings-differ.md). An earlier release's pin or forbid has only the old leaf, and names no query.
`sum(histogram_count(avg_over_time(h[1m])))` had the same fault. No split has its old leaf any more, so `unpin` and `allow` had nothing to match either.

**Fix.** The split has a mode with the old leaves. A query for which one of those has such a pin or forbid keeps to them, and its warning is [looked for apart](large-sum-lacks-reset-warning.md).

**Test.** `TestAnEarlierReleasesPinAndForbidOfASumOfCountersHold`. The tester's script exits with 0, also with that form and with `sum(b) + sum(b offset 1m)`.

**Cost.** That search scans the selector on the exact path, and the result is not cached. So it is for any query with that leaf, until the old pin or forbid is taken back.
