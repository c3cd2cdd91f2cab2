# A frozen plan never deleted a forbidden summary

**Found by** the model that tested stale summaries. 200 s after the forbid it was still draining, and still answered.

**Cause.** A freeze skipped the whole round, and deletion is a part of that.

**Fix.** A frozen plan finishes the draining of what a forbid touches, and of nothing else.

**Test.** `TestAFrozenPlanDeletesWhatIsForbiddenAndNothingElse`.

**Cost.** None.
