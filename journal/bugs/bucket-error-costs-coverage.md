# One error from the bucket cost a summary all its coverage of a shard

**Found by** the model that listed the known bugs from [the journal](../remote-files.md).

**How it showed.** With `--local-retention` and the bucket down, a summary of three days stopped answering even its last ten hours, whose samples were all local.

**Cause.** Any error in a backfill or a repair failed the whole part.

**Fix.** An error from the bucket fails only that run. The part keeps its steps, and tries again after 30 s.

**Why that is not all.** While a run is under way, upkeep adds late series to its steps, and the next run would count those twice. So the steps of a failed run are emptied.

**Tests.** `TestAnErrorFromTheBucketLeavesASummaryItsRecentSteps` fails without the fix, and `TestASeriesThatArrivesDuringAFailedBackfillCountsOnce` without the emptying.

**Cost.** The part's background repairs wait for those 30 s too. Reads repair what they need meanwhile.
