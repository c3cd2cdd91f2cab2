# Series counted against a backlog at times when they were away

**Found by** the model that tried to break the changes to the quota. A late series got 400 at 65% of it.

**Cause.** [The count at a series' own time](backlog-meets-the-quota-of-the-present.md) took every other series as active from its oldest sample to its newest.

**Fix.** A series that has later samples counts only if it is still active. Reading each one's samples would be exact, but takes a read of every series for each count.

**Still open.** A series that was away at the backlog's time and is back now does count. That needs a second sender, ahead of the backlog.

**Tests.** `TestASeriesMeetsTheQuotaOfItsOwnTime`, and `TestKnownASeriesThatIsBackCountsThroughItsGap`.
