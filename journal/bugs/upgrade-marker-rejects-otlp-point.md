# The upgrade's marker takes the place of a point

**Found by** the model that tested the operator's tools.

**How it showed.** 10 of 140 points got 400.

**Cause.** The marker has the point's own time, and a scope with no name still writes that series.

**Fix.** The marker has [a stream of its own](otlp-canary-ends-live-series.md). That needs level 2 from the first export, so a cluster that comes from 0.3.0 or earlier,
which has no way back, now begins at the newest level.

**Tests.** `TestAScopeWithNoNameKeepsItsSeriesThroughTheUpgrade`, `TestOnlyAClusterWithNoWayBackIsFinalizedByItself`.
