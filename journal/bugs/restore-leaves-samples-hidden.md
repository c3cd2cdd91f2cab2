# One tenant's corrected series kept a restore from bringing back another's samples

**Found by** a model that tried other testers' leads.

**How it showed.** After a restore that exited with 0, a tenant still lacked 7 of 167 deleted samples.

**Cause.** One series that alternated with the cluster's sent all tenants' unnamed samples to a spare stream, which only fills holes.

**Fix.** The stream is chosen for each tenant. Within a tenant it is still one choice, but for [a cluster's own backup](restore-hides-own-tenants-samples.md).

**Test.** `TestARestoreChoosesAStreamForEachTenant`.
