# `--series 0` says "none", and puts the tenant under the default quota

**Found by** the model that used only the manual. It lifted a quota of 5,000, and lost new series to a default of 1,000.

**Cause.** The command printed the tenant's own limits. Falling back to the default is right, and documented.

**Fix.** The reply has the quota in force, and the command prints that and says where it comes from. The help and the manual say that 0 unsets a limit.

**Test.** `TestADefaultQuotaAndALimitForEachMetric`.
