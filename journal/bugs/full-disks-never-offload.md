# Disks that had filled were never freed into the bucket

**Found by** a model that tested the bucket.

**How it showed.** After an outage of the bucket the disks stayed at 90 to 94%, and writes got 503.

**Cause.** Making an object and reading it back each needed spare disk for a whole run of files.

**Fix.** Without that room both use memory, up to a quarter of `--memory`, and a run is cut to what fits. The primary checks the hash of its own object without keeping a second copy. In the case that showed it, 44 MB had left the nodes 23 s after the bucket's return.

**Still open.** A file that is larger than both waits until smaller ones have made room.

**Test.** `TestFilesLeaveADiskWithNoRoomToSpare`.
