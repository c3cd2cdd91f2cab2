# Each query of a NaN zero threshold took a core for good

**Found by.** The model that tested answers.

**How it showed.** An ordinary quantile panel got 503 at each refresh, and the nodes stayed busy afterwards. The bare selector got 422 for the whole metric.

**Cause and fix.** Those of histogram-nan-threshold-spins.md. The 422 came from the decoder of partial results, which refuses NaN and no longer meets it.

**Test.** `TestAClusterThatHistogramsCrashedStarts` reads such series back, and sums them.
