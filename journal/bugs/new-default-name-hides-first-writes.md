# The first writes under a new default name were hidden

Found by a model that tested tenants. Of 5,000 acknowledged samples, 1,000 were in no answer.

**Cause.** The gateway resolved the header by its saved map, and the write committed after the controller had changed the name.

**Fix.** Primaries refuse new series under the default tenant's name, and under [a reserved one](default-tenant-takes-a-name.md). They also refuse to acknowledge new series that they vetted before those names changed. The sender gets 503, and its retry reaches the default tenant.

**Tests.** `TestNothingIsStoredUnderAReservedTenantsName`

**Cost.** One search for a substring in each entry that has new series.
