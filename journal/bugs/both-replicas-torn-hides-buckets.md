# When both replicas lacked one bucket, a histogram's other buckets vanished

**Found by** the model that recorded clients under faults. One bucket had only its first and last of 21 scrapes in both replicas, and `+Inf` showed 2 of its 21 samples.

**Cause.** A scrape is torn if another replica has more buckets at its time. That was judged by the bucket's own gaps, and a gap that both replicas share passed for its interval. Each replica's scrape was then torn by the other's.

**Fix.** A replica does not have a bucket at a time if another bucket shows a scrape of it within that gap. `dedup.Version` is 19.

**What failed.** Comparing only with the other replica's nearest scrape left a hole where the replicas are half an interval apart.
The rule that won broke the property of settled families for three replicas: a standby's append can end a hole, and so change a better replica's earlier scrape. Such appends are now chosen for 15 minutes after a better replica with partial scrapes has stopped.
Of 500,000 hostile seeds, 5 break that property, where 12 did. All 5 are among those 12.

**Cost.** A new version makes stored turns unknown, and reads would then choose for all of every pair's history. But a torn scrape that was shown otherwise ended a turn, so version 18's turns hold except within 61 minutes of a change. After a way back to 0.6.0, what this build has stored is chosen by reads.

**Tests.** `TestABucketThatBothReplicasLackHidesNoOther` in internal/store/dedup, and `TestTheTurnsOfAnEarlierVersionHoldOnlyWhereItChoseAlike` in internal/store/turn.
