# A sum counted samples past the tenant's retention

Found by the model that tested tenants.

**Cause.** Only a second pass at the gateway left them out, and a guess of the size skipped it.

**Fix.** The read brings the floor to the nodes, whose kernels load nothing before it. Below level 2 the gateway evaluates from raw samples, so a large query can meet its memory limit.

**Tests.** `TestSamplesPastATenantsRetentionAffectNoQuery`
