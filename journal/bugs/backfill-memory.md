# The backfill of one quantile took several times a node's memory

**Found by** the model that tested stale summaries.

**How it showed.** A sliding panel of `quantile(0.99, x) > 0.5` over 150,000 series took nodes of 512 MiB past 1,280 MiB within seconds of the plan version, and again at each restart.

**Cause.** A run was sized at 16 bytes for each group and step. An exact quantile keeps every member's value in its cell, as `topk` keeps k and a histogram its buckets. One run went on each core, and none was charged to anything.

**Fix.** A run is sized by what a step takes for its aggregation, or by what the summary's last runs took if that is more. It may be shorter than a pane. Runs share half of the budget through a semaphore. One that grows to twice its room, as the first over native histograms can, is given up, and its part starts again with what it has learned.

**Test.** `TestARunOfBackfillIsSizedByItsCells`. Its largest tables were 50, 126 and 95 MB without the fix, for a quantile, `topk` and histograms.

**Attempts and guesses.** Shortening a run halfway was considered and left: upkeep may already have added late series to the steps that it would hand back.

**Cost.** Large quantiles take more runs, and each selects its series again. On a node with many cores and little memory, fewer backfills run at once.
