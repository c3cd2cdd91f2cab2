# A load took a runaway job past the limit, and other jobs were refused for good

**Found by** the model that tested the second fixes to the series limit. It was a gap in [import-lets-runaway-past-limit](import-lets-runaway-past-limit.md).

**How it showed.** With a runaway label on seven metrics and a backup that was six minutes old, nodes stayed at 1.41 times their limit, and ten of ten new jobs got 400.

**Cause.** Each metric of a job was held to have taken its part of the reserve, so four of them took it all.

**Fix.** Jobs, and metrics, are held to have taken only what they could have got by asking, which leaves some for others.

**Test.** `TestJobsThatComeBackBeyondTheLimitLeaveRoomForOthers`, which fails without that.

**Still open.** The runaway itself keeps what the load brought, up to one and a half times the limit, since samples of known series are always stored. `TestKnownALoadLetsARunawayPastTheLimit`.
No fix was built. Refusing those series to the load would leave history out, and refusing them to their sender would make a node reject samples of series that it has.
