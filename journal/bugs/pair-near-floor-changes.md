# A pair's answer changed just above the retention floor

**Found by** the model that tested the other testers' leads. It was J16 among the bugs that only journals named.

**How it showed.** A move changed 430 shown samples to 433.

**Cause.** Turns were not chosen again when samples expired, but a move's target chooses among the rest.

**Fix.** The choice is over the samples at or above the floor, on every path. No cached turn is believed within `dedup.Reach` of the floor, so reads choose there.
Summaries, the panes of a long quantile and a gateway's cache treat that stretch as cut by the floor.

**Options that lost.**

| option | why not |
|---|---|
| Keep an hour of expired samples, so that no answer ever changes | Moves, backups and restores would have to carry samples that their target refuses. |
| Choose again at each sweep | It reads every pair's oldest file under the shard's lock, perhaps from the bucket, for answers that few ask for. |

**Wrong guesses.** The first version told readers of changes outside an entry's writes, and the second left a returned series' slot in the list for the next entry.
Both passed the default seeds of the store's model, and panicked within 600.
The third lost a series' last stale marker: with fewer samples it was due later, beyond the life that the series had. Reads now look there, and 1,200 seeds pass.

**Cost.** A read within an hour of the floor runs the function for each series with replicas. With a retention under about two hours, that is most reads of a pair.
A cached result that begins within an hour of the floor is dropped at each sweep.

**Tests.** `TestAnExpiredSampleHidesNoneOfTheStandbys`, `TestASummaryGainsTheStandbysSampleThatAnExpiredOneHid` and
`TestACachedAnswerGainsTheStandbysSampleThatAnExpiredOneHid` fail without the fix. `TestReplicasShowWhatTheFunctionChoosesAboveARisingFloor` is the model.
