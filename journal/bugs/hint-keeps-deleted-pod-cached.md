# A cached panel kept a deleted pod, because a hint skipped its shard

**Found by** a model that tested the record of requests on 0.2.0.

**How it showed.** After a deletion, each refresh returned the pod's six points from the cache, while `exact=true` had none.

**Cause.** A refresh asks again the shards that its cached answer came from. An answer from a shared round has the positions of the summary's shards, and those passed for none. A shard that slices had read
under two epochs passed for unread too.

**Fix.** With positions of other shards, a hinted refresh keeps nothing. A shard of two epochs gets a position that no log holds. It costs one whole read in each case.

**Test.** `TestAHintNeverLeavesACachedShardUnaskedAndItsStepsInPlace`.
