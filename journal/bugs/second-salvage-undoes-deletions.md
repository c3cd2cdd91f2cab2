# Deleted samples came back from a copy that was made during a salvage

**Found by** a model that tested the fixes of moves and the bucket.

**How it showed.** Series were deleted by `instance` after a salvage, and a second loss went on from folders that were copied during it. 763 of 872 deleted samples were back.

**Cause.** A shard that is both a member and a keeper already has the deletion's grid, so it did not repeat the deletion. The series' own shard then gathered it again.

**Fix.** Such a shard repeats the deletion with a new section, which limits it to the series of other cells. Its own may have later writes. Discard now picks its series in the same way.

**Test.** `TestKeepersRepeatDeletionsOnlyOnTheSeriesOfOtherCells`, which also covers exemplars, and writes after the deletion.
