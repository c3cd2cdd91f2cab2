# Series counted against a backlog at times when they were away

**Found by** the model that tried to break the changes to the quota. A late series got 400 at 65% of it.

**Cause.** [The count at a series' own time](backlog-meets-the-quota-of-the-present.md) took every other series as active from its oldest sample to its newest.

**First fix.** A series that has later samples counts only if it is still active. That left out those that were away then and are back now, which takes a second sender, ahead of the backlog.

**Fix.** A count of the past reads the samples around its time, of each series that has later ones. A series counts only within an unbroken run, or until its next sample was overdue.
Its interval is the median of those samples' gaps, since the last gap of a series that has returned says nothing.

**Cost.** Such a count reads up to ten minutes of every series of the tenant. A copy keeps the runs for 30 s, so that the next counts of a backlog read little. The time for a large tenant was not measured. A count that times out gives 503.

**Tests.** `TestASeriesThatIsBackDoesNotCountThroughItsGap`, and `TestAQuotaThatIsNeverPassedChangesNothing`, which compares a full tenant with one that has no quota, through backlogs, restarts, a move and a restore.

## A backlog shared the count of the present

Found by reading, during that fix. For 5 s after any refusal, a late claim could be refused by a count of the present, although it had fitted at its own time. It now shares only counts of the past. See `TestAnExcessOfThePresentCostsABacklogNothing`.
