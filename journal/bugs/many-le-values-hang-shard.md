# A replica's metric with many values of `le` hung its shard

**Found by** the model that tested limits.

**How it showed.** One scrape with 60,000 values held the shard for 43 s.

**Cause.** Each sample walked its whole family, and each member walked all of the entry's writes. Retiring a bucket walked the family too.

**Fix.** A family is [bounded](replicas-of-buckets-crash-loop.md), a member finds its writes by a search, and a bucket knows its place in the family. In the tester's script, another sender now waited 1 s.

**Test.** `TestAHugeFamilyCostsInProportionToItsSamples`.
