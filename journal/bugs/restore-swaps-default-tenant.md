# A restore gave one default tenant's data to another

**Found by** the model that tested the operator's tools.

**How it showed.** A backup whose default tenant was payroll, restored where it is shop, let shop read payroll's samples and hid shop's own.

**Cause.** The manifest did not say whose the backup was, as in [restore-tenant-gets-everyones](restore-tenant-gets-everyones.md).

**Fix.** Tenants are now matched by name. Within one cluster the default tenant stays itself, since it may have been renamed.

**Test.** `TestARestoreGivesEachTenantOnlyItsOwn`.
