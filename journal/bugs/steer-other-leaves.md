# `pin` and `forbid` acted on other leaves than the query reads

**Found by** the model that tested stale summaries. A forbid of a join, a `label_replace` or a subquery printed a version and left the summary active. A pin made far larger summaries, which did not always answer.

**Cause.** The commands split a query in the Plain mode, and the engine begins with the Bold one. They knew nothing of settled parameters either.

**Fix.** `Engine.Footprint` gives the leaves. Since the data decides the mode and the parameters, a pin or forbid evaluates the last step for up to 2 s. The plan records a hash of the query with each forbid,
and gateways count no demand for other leaves that this query comes to have.

**What lost.** Forbidding the leaves of all three modes. The cautious ones are per-series leaves such as `rate(x[1m])`, so it would take other queries' summaries away.

**Tests.** `TestAFootprintHasTheLeavesThatTheQueryReads`, `TestAForbiddenQueryEarnsNothingWithOtherLeaves`, `TestAFootprintKeepsToTheLimitOnASubquerysSteps`, and `TestSteeringActsOnWhatAQueryReads` on real processes.

**Cost.** One exact step for each pin or forbid. While anything is forbidden, each query looks its text up in one more cache. Cancelling and `plan --search` read no data, so they miss the leaves of settled parameters.
