# Buckets with their own timestamps hung a shard

**Found by** a model that tested the bounds on a histogram.

**How it showed.** One write of 32 replicas, 500 buckets and 8 scrapes held up other senders for over 90 s.

**Cause.** Each timestamp was taken for a torn scrape, and compared in every bucket with every replica.

**Fix.** Where most of a replica's nearby timestamps have under an eighth of the buckets, they are no scrapes, and none is torn. Only buckets with a recent sample are compared.
That write now took 0.9 s, as it does with shared timestamps. A budget of work would have been simpler, but the answer would then depend on the range that is read.

**Test.** `TestBucketsWithTheirOwnTimesCostInProportionToTheirSamples`.
