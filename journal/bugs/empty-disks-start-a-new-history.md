# Empty disks started a new history

**Found by** the model that tested disks. Three nodes started once without their volumes, took writes, and overwrote the real disks as those returned: 0 of 2,000 samples were left.

It is the bug of [unmounted-volumes](unmounted-volumes.md), which has the cause, the fix and the tests.

**Test.** `TestEmptyLogsDoNotRecoverAShard`, and `TestNodesThatAllStartWithoutTheirVolumesWaitForThem` in e2e.
