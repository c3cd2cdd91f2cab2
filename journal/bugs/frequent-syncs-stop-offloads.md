# Frequent syncs kept old samples on the nodes

**Found by** a model that tested the bucket.

**How it showed.** With `bucket sync` every 2 s, files that were due did not leave.

**Cause.** An urgent save skips the offload, but still doubled the wait for the next one.

**Fix.** A skipped offload leaves that wait as it was.

**Test.** `TestFrequentSyncsDoNotKeepOldSamplesOnTheNodes`.
