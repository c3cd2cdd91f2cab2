# `accept-loss` took an unmounted bucket for an empty one

**Found by** a model that tested the bucket.

**How it showed.** The shards opened empty. Once the bucket was mounted they replaced its heads, so the cluster and a later restore lacked all 2,400 samples.

**Cause.** A missing folder lists as empty. And after `accept-loss` a shard was allowed to replace any head of an earlier epoch, whether or not it had seen that head.

**Fix.** A shard waits while the prefix has no owner record, and `status` says why. `bucket sync --overwrite` claims a prefix that is truly empty. Apart from that, a loss no longer gives a right to replace a head: a shard that has seen the bucket descends from the head anyway.

**Not chosen.** Recording the folder's identity in the map. If the first node to save lacked the mount, the map would name the wrong folder.

**Cost.** A cluster that is given an empty bucket while shard 0 is lost needs that one further command.

**Test.** `TestALossWaitsForTheBucketsMount` and `TestShardsThatWentOnWithoutTheBucketDoNotReplaceIt`.
