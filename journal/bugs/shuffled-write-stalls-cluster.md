# One write in random order stopped all writes for a minute

**Found by** the model that tested disks.

**How it showed.** A day of one series at 1 s, shuffled, in a request of 1.6 MB: every sender got 503 for about a minute.

**Cause.** A late sample is checked against a window of the stored ones. In random order nearly each one missed the window or cut it short, which loaded up to four hours again, and each load merged a growing number of late runs. Filling the gaps of dense data in rising order cut the window at every sample too.

**Fix.** An entry's late samples are applied after its appends, sorted by series and time. Long runs of a pair's replica or an OTLP stream are sorted first if they go back in time. A window that is too long to insert into gives up the side that the writer has passed, and its reach starts again when the direction changes. Late runs of like length are joined.

**Test.** `TestSamplesInAnyOrderReadTheStoredOnesAFewTimesOnly` in internal/store counts the samples that windows load. `TestLateSamplesInRandomOrderStayInFewRuns` is in internal/store/head.

**Attempts and guesses.** Sorting the appends too failed the store's model test, which expects a sample that arrives late to be listed as a rewrite. Without sorting, the rule on direction alone left 10 s for a shuffled OTLP day over a day that was still in memory, since reading one instant walks the series' buffer. Points that each have their own start time are runs of one, and so are not sorted.

**Cost.** An entry with a late sample takes 24 bytes for each later one while it is applied. With the fix the report's write held up another sender for 0.2 s. A day of histograms in random order, 500 to a request, takes 15 to 30 ms a request.
