# An old count let 180 series in under a quota of 100

**Found by** the model that tested the core.

**Cause.** The ledger trusted a count for five minutes, taking it to be only ever too high. It lacked series that had been silent then, and those that came while the quota was lifted.

**Fix.** A count that is over 5 s old admits only what fits beside every live series. A change of the quotas outdates it.

**Cost.** A tenant with more live series than its quota is counted up to every 5 s while it gets new ones.

**Tests.** `TestAnOldCountLeavesRoomForSeriesThatMayHaveResumed`, `TestASeriesMeetsTheQuotaOfItsOwnTime`.
