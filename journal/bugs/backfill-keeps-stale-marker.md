# A backfill cannot fill the first interval of a hole

**Found by** a model that tested rules as they are used in the field. 3 of 24 hourly samples stayed missing, and the command exited with 0.

**Cause.** The earlier evaluation's stale marker has the very time of the new sample. The conflict was ignored.

**Fix.** The result is stored a millisecond after the marker, so only a query at the marker's own millisecond lacks it. Backfills and backtests read it at its own time, so a chained rule's hole closes too. The cost: a batch that reads such a result is evaluated on the gateway from raw samples.

**What lost.** The first fix only reported the hole. Replacing or deleting the marker was not tried: the store cannot tell it from a sender's, which must stay.

**Tests.** `TestABackfillClosesAHoleThatBeginsWithItsOwnStaleMarker` in internal/rules/history; `TestABackfillClosesTheHolesOfLateSamples` in e2e/rules.
