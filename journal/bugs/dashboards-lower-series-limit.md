# Half an hour of dashboards lowered the series limit to 1

**Found by** a model that tested what series weigh. Nodes were at 67% of their limit, and 100 panels refreshed each minute. A job that replaced its one pod got 503 for 27 minutes and then 400, and kept 8 of 134 scrapes.

**Cause.** Indexes were in no pool. The limit goes by the uncounted heap that has stayed for 20 minutes, and an index in use stays.

**Fix.** Indexes are [a cache of the budget](../what-can-be-rebuilt.md), which the limit leaves out. The same run then kept its limit, and all 133 scrapes.

**Tests.** `TestItemsAreNotHeldAgainstSeriesAndGiveWayToThem` in internal/store/kept, and `TestIndexesAreSmallAndCountedAndGiveWayToSeries` in internal/store, which holds the count against the heap.
