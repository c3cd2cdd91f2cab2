# One tenant's backup went to the default tenant

**Found by** the model that tried other testers' leads.

**How it showed.** Shop's backup, restored without `--tenant`, gave its samples and rules to the default tenant.

**Cause.** The manifest did not say whose the backup was, as in [restore-tenant-gets-everyones](restore-tenant-gets-everyones.md).

**Fix.** It now goes to the tenant that the manifest names.

**Test.** `TestARestoreGivesEachTenantOnlyItsOwn`.
