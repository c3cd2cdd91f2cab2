# A slow matcher stopped all upkeep when its metric got new series

**Found by** the model that tested stress. It is what [the last fix](slow-matcher-holds-up-warm-up.md) had left.

**How it showed.** After 60,000 new series, another summary of the metric timed out, and a query of another metric had no summary after 80 s.

**Cause.** A feed matched each new series against every summary, under its lock, on the keeper's tick or for a read.

**Fix.** A node's slow matchers together get a tenth of the time there, and 200 ms at once. A part whose news could not be matched is blind: it answers nothing, and the worker for slow matchers starts it again.
The same goes for a lagging window whose next selection takes that long.

**Tests.** `TestNewSeriesUnderASlowMatcherHoldUpNoOtherSummary` and `TestASummaryThatMissedNewsStartsAgain`. The lagging window has none.

**Cost.** Such a summary warms again after a rollout, and stays cold while its new series cost over a tenth of a core. Its queries take the exact path meanwhile.
