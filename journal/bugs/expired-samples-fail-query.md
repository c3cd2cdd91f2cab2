# Hidden samples made a join fail

Found by the model that tested tenants.

**Cause.** The first pass still saw them, and its error was final.

**Fix.** The read brings the floor to the nodes, whose kernels load nothing before it. Below level 2 the gateway evaluates from raw samples, so a large query can meet its memory limit.

**Tests.** `TestSamplesPastATenantsRetentionAffectNoQuery`
