# One late series held up a sender that passed its quota

**Found by** the model that tried to break the changes to the quota. With no fault, a Prometheus fell 77 s behind. Its series then seemed to have ended, and all 180 got in under a quota of 100.

**Cause.** Any series with late samples began [the wait for overtaken markers](parallel-backlog-loses-under-quota.md).

**Failed attempt.** Waiting only if there are enough late series for their ends to make the room. 1 of 32 tenants lost samples of a parallel backlog again.

**Fix.** Fewer late series do too, if the tenant has lately asked for room for samples over 10 s old. A series that always lags asks only once.

That left the 70 s after that one request, in which `up` grew 84 s old.

**Second failed attempt.** Asking for as many delayed series as lack room passed the finder's script, but 3 of 64 tenants lost samples of a parallel backlog, against 0 of 96.
The likely cause, which was not traced: blocks out of order make a series' last gap seem so long that it passes for being on time.

**Second fix.** If the only sign of a backlog is another sender's delayed request, a sender that is on time waits for 2 s. If enough series are overdue to make its room, it [gets in on probation](label-change-loses-under-quota.md) instead.
That is read from their samples, at the time of the sender's own, so neither a false gap nor the wait itself can change it.

**Tests.** `TestOneLateSeriesHoldsUpNoLargerExcess`, `TestOneNewLateSeriesHoldsUpNoLargerExcess`.
