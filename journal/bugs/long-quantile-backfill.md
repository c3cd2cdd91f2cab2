# History written during a repair stayed out of a long `quantile_over_time`

**Found by** the model that tested stale summaries.

**How it showed.** A summary of `quantile_over_time(q, x[6h])` differed from `exact=true` at 4 to 70% of its points, for good, after history had been loaded newest first.

**Cause.** A run's handle clips reads to the life that the series had when it was selected. An older sample that came after that was taken as news, and the pane was then rebuilt through the clipped handle.

**Fix.** Panes are read through a handle with no life, since they outlast the read. A series that has ended no longer skips its files there.

**Test.** `TestPanesHoldHistoryThatArrivedAfterTheSelection` forces the order.
