# A `quantile` was sketched although no shard had 4,096 values

**Found by** the model that tested answers.

**How it showed.** With a summary of the bare series in the plan, a quantile over 3,000 values a shard came with an error bound.

**Cause.** A node folds all its shards of such a summary into one table, and the threshold was applied to that.

**Fix.** A summary that has no sketch always gives an exact quantile. That costs the exact path's memory for the values.

**Test.** `TestAQuantileFromASummaryOfTheSeriesIsExactWhileEachShardHasFewValues`.
