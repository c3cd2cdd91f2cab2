# The upgrade's marker takes the place of a point

**Found by** the model that tested the operator's tools.

**How it showed.** 10 of 140 points got 400.

**Cause.** The marker has the point's own time, and a scope with no name still writes that series.

**Open.** No fix has been tried. It needs what [the canary](otlp-canary-ends-live-series.md) does.

**Test.** `TestKnownTheUpgradesMarkerRejectsAPoint`.
