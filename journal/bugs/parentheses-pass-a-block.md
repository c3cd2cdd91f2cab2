# Parentheses round a duration got a query past its block

**Found by** a model that tested the walls between tenants.

**How it showed.** With `sum(rate(m[1d]))` blocked, `sum(rate(m[(1d)]))` was answered. So were offsets and steps.

**Cause.** The canonical text left expressions of durations as they were written.

**Fix.** They get one spelling too, and one that is only a number becomes a plain duration. `unblock` finds what 0.6.0 stored in another spelling.

**Test.** `TestAQueryIsBlockedInEachSpellingAndNoOtherIs`, `FuzzTheStoredTextBlocksTheQuery` and `TestWhatAnEarlierReleaseStoredCanBeUnblocked`.
