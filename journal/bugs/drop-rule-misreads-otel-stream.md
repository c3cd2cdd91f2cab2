# A drop rule that named `otel_stream` took the wrong series

**Found by** the model that tested clients and connectors.

**How it showed.** `y_total{otel_stream!=""}` dropped nothing. `x_total{otel_stream=""}` also discarded the points of a process that was set apart.

**Cause.** Rules were matched before any shard had set a process apart, so no series had the label yet.

**Fix.** If a rule names the label, a series is matched with and without it. Where the two differ, the shard's verdict on the point's lead decides.
If the lead's plain series is itself dropped, no shard can judge it without storing it. A process is then apart if it has lately had a series of its own, which the gateway reads.
That costs a query for each such metric and process in a request.

**Not chosen.** Refusing such rules would leave no way to stop a runaway of short-lived processes. Setting every process apart whose plain series is dropped would store what the rule means to take.

**Test.** `TestADropRuleTakesOnlyTheSeriesThatItMatches` compares 13 rules on four kinds of metric with a cluster that has no rule.
