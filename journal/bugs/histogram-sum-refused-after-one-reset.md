# A sum of histograms was refused for the sake of a warning

**Found by** the model that tested the day's changes to reads.

**How it showed.** `histogram_count(sum(a))` over a week of two histograms of 160 buckets got 422 for good once one had reset. 0.2.0 answers it.

**Cause.** [The search for the warning about resets](large-sum-lacks-reset-warning.md) read each series over the whole range at once, and its failure had become the query's.

**Fix.** A series that does not fit is fetched in pages of time behind one iterator, so the engine marks it as it would the whole.
Where the marks pass a limit all the same, or take half of the time that the query has left, the values are given without the warning, as in 0.2.0.

**Test.** `TestASumOfLongSeriesHasTheWarningAboutResets`, which fails without the fix. The tester's script has 6 of 6 answers right.

**What is left.** Where the search is given up the warning may be missing, and [the answer says so](large-sum-lacks-reset-warning.md).

**Attempts and guesses.** Pages of at least five minutes, each with the five before it, did not fit on the small gateway of crossing seed 8143607. A page now carries on from the last sample of the one before.
The context's deadline alone was no bound, since the default timeout is a timer.

**Cost.** A series that is paged is read twice, first for its labels, and for every request. A query that 0.2.0 answered at once can spend half of its timeout on the search. Not timed.
