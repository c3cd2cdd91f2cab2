# One query over native histograms took nodes to several times their memory

**Found by.** The model that tested stress.

**How it showed.** `increase` over 14 days of eight series with 160 buckets took nodes of 256 MiB to between 506 and 1,428 MiB. One histogram of 30,000 buckets under a graph of 10,000 steps took them past 1.5 GiB.

**Cause.** A runner decoded a series' whole range, and held a histogram for each step. Neither was charged, and the table only after a whole batch of series.

**Fix.** The store asks before it keeps each decoded histogram, and the runner charges for those, for its steps and for the table's growth. Over 2 MiB it halves the steps. One long window of a counter is read in slices, and where the counter only rose, the histogram before stands in for the next, so Prometheus' own `rate` still sees every time, end and reset. Thinning inside the store would have been wrong, since a late sample can fall between two that were thinned. Summaries have a limit of their own, and shorten their runs at it. Raw reads, look-ups, checkpoints, compaction, deletion and copies for a peer decoded whole series too; they charge, skip the buckets or work in slices.

**Failed attempt.** Runs were first shortened through the estimate of a cell's size. That halves after each run that fits, so the next run failed again, and a day-long summary never got warm.

**Tests.** `TestASmallSummaryOfWideHistogramsWarmsInShortRuns`, `TestHistogramsAreChargedBeforeTheyFillTheMemory`, `TestLongRangesOfHistogramsAreReadInSlices`, `TestSlicesAreSmallAndHoldEverySampleOnce` and `TestMergingDoesNotHoldAllOfASeries`. The 14 days are answered in 6 s, with nodes at 226 MiB, no higher than loading took them.

**Cost.** A load that turns out too large is thrown away after 2 MiB. A window of another function, or of gauges, that does not fit gets 422.
