# On a file system that gives no size, the cluster took no samples

**Found by** the model that tested the operator's tools, on ramfs. It was a regression of [full-disks-never-expire](full-disks-never-expire.md).

**Cause and fix.** A size of 0 passed for a full disk. The rule is left out there. On Linux the counts are also taken in units of `Frsize`, which differs from `Bsize` on some mounts.

**Test.** `TestADiskThatGivesNoSizeIsNotFull` in internal/write/host.
