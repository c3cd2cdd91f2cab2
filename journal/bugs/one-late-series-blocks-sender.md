# One late series held up a sender that passed its quota

**Found by** the model that tried to break the changes to the quota. With no fault, a Prometheus fell 77 s behind. Its series then seemed to have ended, and all 180 got in under a quota of 100.

**Cause.** Any series with late samples began [the wait for overtaken markers](parallel-backlog-loses-under-quota.md).

**Failed attempt.** Waiting only if there are enough late series for their ends to make the room. 1 of 32 tenants lost samples of a parallel backlog again.

**Fix.** Fewer late series do too, if the tenant has lately asked for room for samples over 10 s old. A series that always lags asks only once.

**Still open** for the 70 s after that one request, so the finder's script still fails: `up` was 84 s old, with 95 series.
Asking for as many delayed series as lack room passed that script, but 3 of 64 tenants lost samples of a parallel backlog, against 0 of 96. The wait is the lesser harm. Why those three did not wait was not traced.

**Tests.** `TestOneLateSeriesHoldsUpNoLargerExcess`, `TestKnownOneNewLateSeriesHoldsUpALargerExcess`.
