# A deletion with many patterns stops the writes to its shards

Open. **Found by** a model that tested the core. 0.4.0 has it too.

**How it shows.** One metric has 60,000 series, and one `delete_series` has 300 selectors like `requests{path=~".*/(users?|accounts?)/0*1234([/?].*)?"}`.
On a crowded machine, other metrics took no write for 47 s, and the deletion got 503 though it took effect. With 30 selectors the gap was 13 s.
With one selector for the same series it was 1.2 s. Nothing is lost.

**Cause.** The entry matches again, and relies on the `findings` of [its preparation](slow-deletion-stalls-shard.md). Those have a result for each matcher and value,
and keep about 100,000 of these 18 million. The rest run while the shard waits. The gateway sends the entry again after 5 s, and each copy matches anew.

**No fix was tried,** for lack of time. The likely one keeps a verdict for each series and whole deletion, so that the entry tries only the series born since.
Its result must be the same on a replica that has not prepared, also when a move changes the hidden metrics in between.

**Test.** `TestKnownADeletionWithManySelectorsMatchesWhileItsShardWaits` counts the matches whose results the preparation does not keep.
