# A deletion with many patterns stopped the writes to its shards

**Found by** a model that tested the core. 0.4.0 has it too.

**How it showed.** One metric has 60,000 series, and one `delete_series` has 300 selectors like `requests{path=~".*/(users?|accounts?)/0*1234([/?].*)?"}`.
On a crowded machine, other metrics took no write for 47 s, and the deletion got 503 though it took effect. With 30 selectors the gap was 13 s.
With one selector for the same series it was 1.2 s. Nothing is lost.

**Cause.** The entry matches again, and relies on the `findings` of [its preparation](slow-deletion-stalls-shard.md). Those have a result for each matcher and value,
and keep about 100,000 of these 18 million. The rest run while the shard waits. The gateway sends the entry again after 5 s, and each copy matches anew.
Each selector also went over all the series by itself, twice.

**Fix.** Selectors that look among the same series form one `search`, which meets each series once. The findings keep one verdict for all of a search's selectors, by a hash of them and of the labels that they look at.
A verdict depends on nothing but its key, so a replica that has not prepared reaches the same result, and no feature level is needed. The matchers that hide a moving metric go to the indexes, outside the key.

| the finder's script on three cores, one run each | longest gap in writes before | after | the deletion before | after |
|---|---|---|---|---|
| as it is | 40.8 s | 0.3 s | 503 after 106 s | 204 after 11 s |
| 500 selectors like `.*/users/1234/.*` | 40.1 s | 0.4 s | 503 after 88 s | 204 after 7 s |
| 30 selectors, 300,000 series | not run | 1.0 s | not run | 204 after 10 s |

**Rejected,** unbuilt. A verdict by the series' key and the whole entry would be lost when the hidden metrics change, and takes a place for each series even if few values differ.
One search for all selectors would take equalities away from the indexes. Dropping the results of single matchers would run a slow expression again for each value of another label.

**Cost.** A node keeps 524,288 verdicts, for ten minutes, before the work that earns one a place first doubles. Over 8 selectors that differ only in plain patterns or in negations no longer use the indexes for those.

**Tests.** `TestAPreparedDeletionWithManySelectorsMatchesOnlyNewSeries`, `TestSelectorsThatLookAmongTheSameSeriesShareASearch`, and `TestADeletionTakesWhatItsSelectorsMatchWhateverWasPrepared` against plain matching.
