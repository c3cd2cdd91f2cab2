# One flipped bit gave a tenant's backup to another

**Found by** a model that tested the operator's tools, as it tried to break the fix of restore-tenant-gets-everyones.

**How it showed.** With its manifest damaged, shop's backup went to the default tenant. With shop's only part damaged, a full backup by 0.4.0 passed for one of a single tenant, and `--tenant shop` got the default tenant's data.

**Cause.** Only the manifest said whose a backup was. For an older one, the absence of other tenants' names counted as proof, even where files could not be read.

**Fix.** The file `origin` repeats the owner. It is the `unfinished` file, renamed where it was removed, so older releases still read the folder.
Absence proves nothing in a damaged backup, so such an older one goes only to the default tenant, whose it is on either reading.

**Cost.** A damaged backup of one tenant by 0.4.0 needs a detour through an empty cluster, which the refusal describes.

**Tests.** `TestARestoreGivesEachTenantOnlyItsOwn`, `TestWhoGetsWhatOfABackup`.
