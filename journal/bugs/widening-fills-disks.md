# Widening a metric whose history is in the bucket filled the disks

**Found by** a model that tested widening.

**How it showed.** Disks of 64 MiB went from 10% to 100%, and writes failed.

**Cause.** The census took the metric's share of live series, times the shard's bytes on disk. For a remote file those are only its stub.

**Fix.** The census measures the metric's range in each file and each remote object. The move of the case is now refused for lack of room.

**Cost.** A metric whose whole history does not fit on the nodes cannot be widened. To move it, targets would have to offload while they load, which is not built.

**Test.** `TestAMetricsSizeIncludesWhatOnlyTheBucketHas`.
