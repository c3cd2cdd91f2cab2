# A paused gateway refused a tenant below its rate

Found by a model that tested tenants. After a pause of 40 s it refused 74 of 280 writes.

**Cause.** It subtracted all that the others had taken in the pause from a bucket of ten seconds.

**Fix.** What was taken over more than five seconds is first set against the allowance of the excess time. The time counts from the hearing before last, since a pause can come between asking and hearing.

**Tests.** `TestAPauseInventsNoDebt`
