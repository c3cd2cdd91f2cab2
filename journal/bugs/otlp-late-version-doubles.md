# A backlog from before the local retention counted two versions of a library

**Found by** the model that tested the operator's tools.

**How it showed.** One process had two series for four minutes.

**Cause.** An end is guessed from the old series' last sample, and applying an entry reads nothing before the horizon.

**Fix.** The primary's evidence has the other version's samples and guesses on both sides of the point. They serve to guess the end, and to refute it.

**Test.** `TestAnUpgradeCountsOnceAtTimesThatOnlyTheBucketHas`.
