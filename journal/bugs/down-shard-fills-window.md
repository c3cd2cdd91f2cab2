# New series for a shard that was down held up writes to sound shards

**Found by** the model that tested quotas. The [window for new series](first-scrapes-collapse.md) caused it. No release has it.

**How it showed.** With two of a shard's nodes killed, one tenant repeated 32 blocks of 10,000 new series for it. Of another's 35 writes to a sound shard, 11 got 503, and the median took 8 s.

**Cause.** A stuck write kept its part of the window for 7.5 s, and its retry took it again.

**Fix.** Series take no part of the window if the map shows a member of their shard's view to be down. In the finder's run no write then failed, and the median took 0.26 s.

**Cost.** The writes that are waiting when a shard returns reach it all at once. A shard that is stuck while the map shows its nodes up still took room, until [a later fix](stuck-shard-fills-window.md).

**Test.** `TestRetriesForAShardThatIsDownTakeNoRoomOfSoundShards`.
