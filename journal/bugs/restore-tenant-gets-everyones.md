# A restore for one tenant gave it all tenants' data

**Found by** the model that tested the operator's tools.

**How it showed.** `restore --tenant shop` of a full backup gave shop the default tenant's samples and rules, and the others' under their stored names. Its own stayed missing.

**Cause.** A backup did not say whose it was, so a restore sent every name as it stood, under whichever tenant the request had.

**Fix.** What a tenant had goes to the tenant of the same name, and to no other. The only exception is a backup of one tenant, restored for one tenant.
The gateway's description gives the request's tenants and the default tenant's name, and the manifest keeps both. `handover.owners` decides from those, before anything is written.

**Older backups** are read for their names. One with a stored name of any tenant is a full one. One with none is of a single tenant, and needs `--tenant` if the cluster has several.
Two cases cannot be told from the files: the name of an older backup's default tenant, which the command reports, and a single tenant that wrote metrics named `__tenant__/…`, whose backup passes for a full one.

**An option that lost.** Refusing `--tenant` for a full backup is safe, but undoing one tenant's mistake is the likeliest use of it.

**Cost.** A restore decodes the backup once more, and a backup with tenants needs an upgraded gateway.

**Tests.** `TestARestoreGivesEachTenantOnlyItsOwn`, `TestWhoGetsWhatOfABackup`.
