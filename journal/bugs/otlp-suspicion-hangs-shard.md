# A suspect sender with many attribute names hangs its shard

**Found by** the model that tested limits.

**How it showed.** 20,000 names held a shard for over a minute.

**Cause.** A record bounds each label's values but not its labels, and each series copies it.

**Open.** No fix has been tried. A bounded record must stand for any other label, which changes a checkpoint and a reply.

**Test.** `TestKnownARecordGrowsWithTheNamesOfLabels`.
