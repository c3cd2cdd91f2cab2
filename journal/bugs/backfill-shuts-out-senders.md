# A backfill shut out its tenant's senders

Found by a model that tested tenants. All 60 live writes got 503, with 23 minutes of debt left.

**Cause.** Computed samples spent the quota but never waited for it.

**Fix.** They use up at most half of a tenant's savings, and never make a debt. A floor on the debt lost on reasoning: a long backfill would hold the balance there.

**Tests.** `TestWhatCannotWaitRunsUpNoDebt`

**Later.** That let senders use their whole rate, whatever the tenant's rules recorded. Results of the last hour now slow the bucket's refill, by up to half, so senders are still never shut out.
Charging them at once lost on reasoning: a minute's results come together, and would stop the senders of a tenant that is within its quota. `TestRecordedSamplesTakeUpToHalfOfATenantsRate` shows it.

**Cost.** Rules always go on, so what a gateway records beyond its part of that half takes nothing more.
