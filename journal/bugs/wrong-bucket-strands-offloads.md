# A wrong `--bucket` kept the samples that had left the nodes meanwhile

**Found by** the model that tested the operator's tools, by reading.

**How it showed.** A cluster with `--local-retention` ran with a mistyped URL, and 2,304 old samples left its nodes. With the right URL back, their query got 503.

**Cause.** A remote file knows its object by a hash, and the cluster knew only its present bucket.

**Fix.** From feature level 2 the map keeps the last 16 URLs that the cluster has left. An object that the present bucket lacks is read from those, and the next save copies it over. So a query also works while the URL is wrong.

**Options that lost, on reasoning.** Refusing a URL whose prefix lacks the objects would pin the cluster to the mistake. Offloading to a new URL only on the operator's word does not help if the first URL was the wrong one.

**Cost.** A read of a missing object lists each former bucket, for up to 5 s. The first save after a change copies every remote object that the new bucket lacks. At level 1 nothing is remembered, and the operator must copy the objects, as `status` says.

**Tests.** `TestOldSamplesFollowAWrongBucketAndItsCorrection` and `TestAMapRemembersTheBucketsThatItMayNeed`.

**What went wrong.** `TestAnOutdatedCopyOfTheBucketCostsNoSample` failed with the fix, since it waits for `bucket` to name a missing object. It now unmounts the former bucket for that, and has a second case with the former in reach.

## An object that a copy had missed

**Found by** the model that tested this fix. A bucket was copied but for one object. Queries read it from the former bucket, but `bucket sync` never succeeded.

**Cause.** A save passed over the former copy of every lost object, lest a damaged one fail each save. Lost objects include the missing ones.

**Fix.** It reads that copy through, and takes it if the hash is right. So such an object is downloaded twice, and a damaged former copy once for each save.

**Test.** `TestAnObjectThatTheBucketsCopyLacksIsBroughtOver`.
