# A node that is a quarter over its series limit goes on letting jobs in

**Found by** the model that tested the senders last. [The fix for a runaway's load](restore-frees-runaway-job.md) caused it.

**How it shows.** With a new job of 0.14 of the limit every 8 s, nodes ended at 1.38 of it, where 0.2.0 stops at 1.31. No answer is wrong.

**Cause.** Each primary admits a burst by its own ledger, so a job can get three times its part. The ledger takes the excess for series that came back unasked, and does not hold it against newcomers.

**Why it stayed.** A census does not say how a series came. Undoing the other fix would cure this, and bring back a worse bug: new jobs that get 400 for good.

**Tried.** Each job was held to have taken up to its whole eighth, instead of half of what was left. That cured this, but two jobs whose series came back then kept out ten of a new job's ten series, in `TestJobsThatComeBackBeyondTheLimitLeaveRoomForOthers`.

**Fix.** [Counts that are kept](../series-counts.md) tell a birth from a return, and only births use up the reserve.

**Test.** `TestJobsThatOtherPrimariesAdmitUseUpTheReserve`.
