# A tenant's restore took all of its quota

Found by a model that tested the fixes of tenants. Under a quota of 100, `restore --tenant` had 100 of 800 series after 20 s, and 19 of 19 writes of new live series got 503.

**Cause.** A load claimed room for its series. No count ever found them, since loaded series do not count, so each held its room for 20 s. The test of [the earlier fix](restore-takes-tenants-quota.md) restored all tenants, which claims nothing.

**Fix.** A load asks for no room. The restore then took 1 s.

**Tests.** `TestATenantsOwnRestoreAsksForNoRoom` failed 3 of 3 times without the fix.

**Cost.** Only the nodes' series limit paces a load, or any write that says that it is one.
