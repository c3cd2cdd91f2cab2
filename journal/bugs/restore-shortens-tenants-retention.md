# A restore put a tenant with a long retention under the default quota's short one

**Found by** the model that tested the operator's tools.

**How it showed.** A tenant with 90 days was restored into a cluster that keeps 15, with a default quota of 3. It read 72 of its 240 samples, and the command said nothing.

**Cause.** After a 400 the restore tried again with no retention. That meant the cluster's until there was a default quota.

**Fix.** The restore asks for the cluster's retention first. It gives the tenant that one where a default would otherwise hold, and always says that it has lowered it.

**Test.** `TestARestoreKeepsALongRetentionAboveTheDefaultOne`.
