# A pair's takeover resolves alerts

**Found by** the model that tested the manual. A firing alert ended when the preferred replica stopped.

**Cause.** Queries hide the standby's samples for up to two intervals, and rules took that for final.

**Fix.** Gateways watch each replica's `up`, and rules stop at an overdue scrape until the takeover must be done. Probing only when a series vanishes was rejected, since it misses a dip in a sum. It costs each gateway a query of `up` every 2 s for each scrape interval of a tenant with pairs, and a pause of about an interval and 8 s when either replica stops. It first [mistook churn for a takeover](pair-churn-withholds-resolutions.md), and [missed pairs with no `up`](pair-takeover-unwatched.md).

**Tests.** `TestRulesWaitForTheTakeoverOfAPair`.
