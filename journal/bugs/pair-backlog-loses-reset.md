# A standby's late backlog lost the first sample after a reset

**Found by** the model that tested suspects from the journal.

**How it showed.** Where a standby's older samples filled a hole after its newer ones had come, the first after a counter reset was left out.

**Cause.** The fall was taken for skew between two replicas, though both samples were the standby's.

**Fix.** The rule for counters applies only between samples of different replicas, and a late sample that follows its replica's own teaches the series of the fall.

**Test.** `TestWhatAPairHasStoredByThen` in internal/store ("a late backlog has a reset").

**Attempts and guesses.** None.

**Cost.** None beyond that of [the turns](pair-scrape-stored-twice.md).
