# One `sum` over an empty span ended every replica in turn

**Found by.** The model that tested answers.

**How it showed.** The gateway failed over from each crashed node to the next. The refused queries then earned a summary, whose backfill crashed the nodes with no query running.

**Cause and fix.** Those of histogram-panic-crash-loop.md. The report also named custom buckets with an empty span, and offsets near 2^31.

**Test.** `FuzzHistograms` in scan generates all three.
