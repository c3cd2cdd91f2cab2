# A summary missed a reset that only a late histogram showed

**Found by.** The model that tested answers.

**How it showed.** An anchored `increase` was 12 for 512, and `resets` 0 for 1, for as long as the summary lived.

**Cause and fix.** Those of samples-summary-reset-hint.md.

**Test.** `TestALateSampleShowsAResetInTheNextStep`.
