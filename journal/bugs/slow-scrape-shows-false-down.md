# A standby that fails fast shows `up` as 0 beside slow scrapes

**Found by** the model that tested the other testers' leads.

**How it showed.** `up` read 0 for 20 s of every minute.

**Cause.** A failure waits only 10 s for the other replica's scrape.

**Open.** No fix has been tried. Waiting a whole interval would show a true failure later when the other replica is dead.

**Test.** `TestKnownASlowScrapeLetsTheStandbysFailureShow`.
