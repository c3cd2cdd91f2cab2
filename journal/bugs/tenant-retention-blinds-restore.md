# A tenant's retention hid samples from a restore's comparison

Found by a model that tested the tools. Two replicas' 200 scrapes counted as 400.

**Cause.** The comparison was an ordinary query.

**Fix.** An admin token can ask for hidden samples too, with `with_expired=true`. Restores and imports do so in all their reads.

**Tests.** `TestCommandsSeeWhatATenantsRetentionHides`
