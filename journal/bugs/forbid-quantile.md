# A forbid with no range left a quantile's summary active

**Found by** the model that tested stale summaries, with `quantile(0.9, x)` and a distinct count.

**Cause.** Without a range the query is an instant, whose leaf allows no sketch. The forbid drained what served that leaf, and a panel's sketch does not.

**Fix.** It drains what serves the leaf with a sketch or without.

**Test.** `TestAForbidWithNoRangeDrainsASketch`.

**Cost.** None.
