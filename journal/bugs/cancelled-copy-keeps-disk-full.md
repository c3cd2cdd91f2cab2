# A move that lack of disk had cancelled kept its copy

**Found by** a model that tested widening.

**How it showed.** No write was taken for 60 s, with samples on 73% of a disk that was 94% full.

**Cause.** A purge reserved a file's whole size, with its object in the bucket, and ran only after all merges had found room.

**Fix.** A purge runs before merges. It reserves what will be left of the file, which it estimates from the offsets in the file's table. Up to 1 MiB may come from the disk's reserve. It passes over a file that does not fit, and comes back to it.

**Limit.** A file that mixes the copy with other metrics still needs room for those.

**Test.** `TestFilesOfAReleasedMetricGoFromAFullDisk` and `TestAPurgeWaitsOnlyForRoomForWhatStays`.
