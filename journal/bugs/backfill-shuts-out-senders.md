# A backfill shut out its tenant's senders

Found by a model that tested tenants. All 60 live writes got 503, with 23 minutes of debt left.

**Cause.** Computed samples spent the quota but never waited for it.

**Fix.** They use up at most half of a tenant's savings, and never make a debt. A floor on the debt lost on reasoning: a long backfill would hold the balance there.

**Tests.** `TestWhatCannotWaitRunsUpNoDebt`

**Cost.** Senders can use their whole rate, whatever the tenant's rules record.
