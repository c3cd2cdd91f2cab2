# After a deletion, an older backup brought back a sample that had given way

**Found by** the model that tested [the fix for restores](pair-restore-revives-tentative.md), which caused it.

**How it showed.** One backup had a tentative failure, and a later one the standby's success that refuted it. The series was deleted and both were restored, the newer first. The false 0 and the marker were back for good.

**Cause.** The deletion removed the shard's record of withdrawn samples too.

**Fix.** A deletion keeps that record, which has times but no values.

**Test.** `TestWhatGaveWayStaysOutAfterADeletionAndARestore`.

**Cost.** The record outlives the samples that were deleted.
