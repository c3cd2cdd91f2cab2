# After a restart, an emptied shard never counted as purged

**Found by** a model that tested widening, and one that tested senders.

**How it showed.** Panels with no fixed name lost their summaries, and the next widening had not ended after 120 s.

**Cause.** Only a compaction finds out that a metric is purged, and a shard with no files got none when it opened.

**Fix.** Any shard that has had a part in a move is compacted when it opens. A purge that has to wait is tried again every 3 s, and no longer depends on the next checkpoint.

**Test.** `TestAShardWithNoFilesIsPurgedAfterARestart`.

**Seen again** after going back to 0.4.0, where a widening did not end. The model that tested the operator's tools showed that 0.4.0 does that alone, and that this code ends it on the same folders.
