# A runaway whose target failed every other scrape passed the ceiling

**Found by** a model that tested the walls between tenants.

**How it showed.** Under a quota of 100, the tenant had 380 live series from the second good scrape on.

**Cause.** A request's new series were judged before the ended series that it brought back were stored, so both got the same room.

**Fix.** New series that fit only if ended ones stay away are judged by a count that began after the rest of their request was stored.

**Open.** If the ended series come in a later request, as when a sender spreads a scrape over its queues, the ceiling is still passed. Up to that request the history is also that of a rollback, which must lose nothing,
and afterwards no series may be put out. So any rule that holds the ceiling there refuses a rollout within the headroom. `TestKnownEndedSeriesThatComeBackAfterNewOnesPassTheCeiling` shows it.
Barring the grown metrics at the first series that returns was not built: a rollback to a release's old labels brings series back too.

**Cost.** While a tenant has had over twice its quota within 15 minutes, each request with new series takes a second round, and shares a count with those that wait beside it.

**Test.** `TestEndedSeriesThatComeBackInARequestLeaveItsNewOnesNoRoom`.
