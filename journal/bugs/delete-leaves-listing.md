# A deletion left a retired series' listing behind, and its samples counted twice

**Found by** the model that tested the operator's tools.

**How it showed.** A series retired and came back, and its first life was deleted in pieces. Its three samples then counted as six on the exact path and in a backup, and selectors got 422 for a repeated label set. One deletion did it too, once retention had passed the rest of that life.

**Cause.** A deletion cut a listing only to the span of all that the series keeps, so it could end where no sample was. A selection skips the earlier listings of a series only if the later life's range reaches them.

**Fix.** A listing is cut to the samples that the series keeps within that listing, and dropped if there are none. For files that 0.2.0 left, a selection takes every series to reach back to the start of any such deletion that its range can meet. Those deletions are known by their ids.

**Test.** `TestDeletionsInPiecesLeaveEachSeriesListedOnce` in internal/store, for both kinds of file.

**Attempts and guesses.** None.

**Cost.** Until a deletion by 0.2.0 is past retention, a query that reaches back to it holds some 30 bytes for each series that it has read on that shard. A series may still be listed by `/api/v1/series` for times at which 0.2.0 deleted it.
