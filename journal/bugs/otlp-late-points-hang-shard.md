# Late OTLP points with many start times hung their shard

**Found by** the model that tested limits.

**How it showed.** 40,000 late points of one counter held the shard for 44 s.

**Cause.** Each point decoded ten minutes of its series to find its two neighbours.

**Fix.** An entry keeps what it has read of a dense series, adds its own points, and searches that. Results are unchanged. An insertion still moves the later samples of that stretch.

**Test.** `TestLatePointsWithManyStartsAllocateInProportion`.
