# Wrong counts of series, after a restart and near the limit

**Found by** the model that followed the README as a new user, and by the author of `cardinality`.

**How it showed.** Near the series limit, `cardinality` showed a rollout as growth. Just after a restart, `status` showed 0 live series.

**Cause.** Growth is births less endings in ten minutes, and was read off the live series. Near the limit an ended series retires after two minutes, and its ending went uncounted.
The 0 was the leader's count for shards whose primaries had not reported yet.

**Fix.** The count also visits the series that have retired within the ten minutes. They count toward growth and not toward sizes. That reads the newest pages of each shard's catalogs.
`status` and the status page show `?` until every shard has reported.

**Tests.** `TestARolloutIsNotGrowthThoughItsOldSeriesRetireEarly`, `TestSeriesAreUnknownUntilEveryShardHasReported`.
