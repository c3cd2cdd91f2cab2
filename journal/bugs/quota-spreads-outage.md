# A quota let one shard's outage refuse new series on all others

**Found by** the model that tested the core. [An earlier fix](paused-gateway-lifts-series-quota.md) caused it.

**How it showed.** A tenant with 6 of 100,000 series got 503 for 10 of 10 new ones on a healthy shard.

**Cause.** A gateway that had never counted refused everything, and a count needs every shard.

**Fix.** It takes the count as 0 until one succeeds. So it admits at most the quota once more.

**Test.** `TestAHomeThatCouldNeverCountAdmitsUpToTheQuota`.
