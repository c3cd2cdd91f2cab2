# Full disks freed nothing, even for `retention --now`

**Found by** the models that tested the disks and the operator's tools.

**How it showed.** With all three disks full, `retention 1d --yes --now` exited with 0. Minutes later no file had gone, the expired samples were still in answers, and every write got 503.

**Cause.** Freeing space takes space: the floor is a log entry, and a file goes only after a checkpoint and a new manifest. Nothing kept any.

**Fix.** The log's limit follows the free space, so that a checkpoint of all of it always fits. A node with less free than its log and a reserve tells its peers, and a shard takes no samples unless two of its members have room.
Such a shard logs a new floor at once, and a short node checkpoints when the floor has moved. Deletions are still logged.

**Rejected.** A ballast file would have to be as large as the log, since the checkpoint comes before the freeing. Having a short node ask to be left out would stop its entries, and so its sweeps, for good.

**Cost.** A `statfs` each second, and an atomic load for each entry. Writes stop with a sixteenth of the disk, at most 256 MiB, and the log's size still free.

**Still open.** Disks that another program fills to the last byte have no way out but to remove its files.

**Tests.** `TestFullDisksTakeNoSamplesAndStillExpireTheOldOnes`, `TestTheLogShrinksWithTheFreeSpace`. For one full disk, see [lone-full-disk-never-expires](lone-full-disk-never-expires.md).
