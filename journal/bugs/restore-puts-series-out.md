# After a folder's restore, series that had got in get 400

**Found by** the model that tested the operator's tools.

**How it showed.** A tenant had 200 series, and then `--series-per-metric 150`. All went on in the old cluster. After a backup and a restore, 50 got 400 at every scrape.

**Cause.** A series has got in for as long as it is live on its shard. A folder holds only samples, and a loaded series' first sender must ask the quota.

**Open.** Neither of these was built:

| option | why not |
|---|---|
| Let an operator's restore count its series as live | Loaded series retire within minutes, so it helps only senders that are back by then. Counting them has also [cost live samples](restore-takes-tenants-quota.md). |
| Raise the restored limit to what the backup holds | A limit that had stopped a runaway would be lifted for every metric of the tenant. |

**Left to try.** Let a new series in if the tenant has a loaded sample of it from the backup's last minutes. That needs a record of the restore's time, and a look-up in the shards' files for each refused series.

**Test.** `TestKnownARestoredLimitRefusesSeriesThatHadGotIn`.
