# A resumed backup mixed tenants

**Found by** the model that tested the operator's tools.

**How it showed.** A backup that was resumed with another `--tenant` was called whole, and lacked samples or held other tenants'.

**Cause.** The manifest did not say whose the backup was, as in [restore-tenant-gets-everyones](restore-tenant-gets-everyones.md).

**Fix.** A backup is resumed only if both attempts state the same tenants. So one that 0.4.0 left unfinished must be begun again.

**Test.** `TestABackupIsResumedOnlyForTheSameTenants`.
