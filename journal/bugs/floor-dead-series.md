# A summary with a comparison lacked points after the floor had moved

**Found by** the model that tested stale summaries.

**How it showed.** `min_over_time(up[1m]) == 1` had no points from a summary where the exact path had some, within one window of the floor.

**Cause.** A new floor made the existing groups dirty. A retired series that had never passed the filter had no group, and on an otherwise empty shard not even a part. Saved steps had the same gap.

**Fix.** When the floor moves into a summary's range, the feed selects the series that have samples within a window of it, and tells them as rewritten, which makes their parts and groups. Saved steps that the floor has
moved into are computed again. Ending coverage a window above the floor was rejected: a repeated query must get its summary.

**Cost.** One selection for each metric and shard at each move of the floor, only while a summary reaches it.

**Test.** `TestARetiredSeriesPassesAFilterOnceTheFloorHasPassedItsFirstSample`.
