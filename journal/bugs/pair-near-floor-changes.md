# A pair's answer changes just above the retention floor

**Found by** the model that tested the other testers' leads.

**How it showed.** A move changed 430 shown samples to 433.

**Cause.** Turns are not chosen again when samples expire, but a move's target chooses among the rest.

**Open.** No fix has been tried.

**Test.** `TestKnownAnExpiredSampleStillHidesTheStandbys`.
