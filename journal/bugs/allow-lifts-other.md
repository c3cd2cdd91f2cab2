# `allow` lifted the forbid of every finer query

**Found by** the model that tested stale summaries. `allow 'sum(x)'` silently let `sum by (pod) (x)` have its summary again.

**Cause.** It removed each forbidden leaf that could answer the query.

**Fix.** Each forbid lists its queries, as a [pin](pin-shared.md) does, and goes with the last of them. A forbid rules out only the query's own leaves.
A summary that it shared drains too, and comes back only for queries of that very leaf, so that a forbid of `sum(x)` does not starve `avg(x)`.

**Tests.** `TestAllowLiftsOnlyItsOwnForbids` and `TestAForbidLeavesAnotherQueryTheSummaryThatTheyShared`.

**Cost.** Plan format 2.
