# `import --tenant-folders` took a tenant that Cortex had deleted

**Found by** a model that tested users' reports.

**How it showed.** The tenant got all its samples, with no warning.

**Cause.** Since 2023 Cortex keeps the mark in `__markers__/TENANT/`, and only the tenant's own folder was looked at.

**Fix.** Either place counts.

**Test.** `TestImportGivesEachTenantItsFolder`.
