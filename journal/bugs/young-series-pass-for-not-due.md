# A young series passed for not due, which gave a false page and a false all-clear

**Found by** the model that tested clients. A gateway was killed for 40 s, soon after a series had begun. An alert with `for: 36s` paged though it held for 20 s. 0.4.0 does that too.

**Cause.** A series' interval was taken to be two minutes divided by its samples in them. Two samples that were 5 s apart gave 60 s, and until then it lacked none.

**Fix.** The time for which it was live in those two minutes takes their place. A subquery finds that to 10 s, which are added to the interval.

**What failed.** Counting every young series as due kept alerts through an ordinary takeover, and four tests of takeovers failed. With 5 s added, one did. Their samples come 6 s late.

**Cost.** Each check for lacking samples has a subquery of 12 steps. That made it 30 to 50% slower in single timings. A young series is due up to 10 s later than an old one.

**Open.** If that check passes a query's memory, all of the rule's alerts count as lacking samples. The model that tested the fix saw pages 25 s late and all-clears 143 s late, from 28,000 series on 512 MiB.
Before the fix that began between 30,000 and 35,000. Falling back to the old query worked, but is not kept: it brings the false pages back for those rules, and moves the limit by only a fifth.
`TestKnownAlertsOverManySeriesAreKeptForAnotherSendersFault`.

**Test.** `TestAYoungSeriesIsDueAsSoonAsAnOldOne`.
