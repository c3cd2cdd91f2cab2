# Corrected samples from a standby were dropped after a deletion

**Found by** the model that tested the operator's tools.

**How it showed.** After a series was deleted, a standby's samples for those times got 202, and up to half were left out.

**Cause.** Each was judged against the sender's own samples as if they were another replica's.

**Fix.** A replica's own stored samples are never held against it. A deletion also ends the memory of which samples were sent before.

**Test.** `TestAStandbyMayWriteAnythingWhereAllWasDeleted` in internal/store.

**Attempts and guesses.** Dropping the state when nothing is left, as the report proposed, would not cover the deletion of a range.

**Cost.** None beyond that of [the turns](pair-scrape-stored-twice.md).
