# Six samples of a replica, beside wide histograms, held their shard for seconds

**Found by** the model that tested the core, as a lead.

**How it showed.** A series had 3,000 histograms of 25,000 buckets. A write of six samples from a replica took 6.7 s, under the shard's lock.

**Cause.** The choice needs the count of each histogram within two hours, and decodes all the buckets to get it. Its budget counted samples.

**Fix.** Buckets beyond 1,024 a histogram come out of [the entry's budget](dense-replicas-hang-shard.md). When that is spent, the load ends with its block, and the choice is left to reads. The write now takes 0.45 s. Each figure is of one run on shared cores.

**What failed.** The first attempt put every load under the lock on that budget. Its test passed, but on a cluster the shard stopped: the search for a delayed marker at a series' end cannot be left to reads, since the copies must agree on it. The test now reaches that search.

**Left.** That search still has no budget. It reads the minutes around the series' end, unless a replica's value ends it. No stall was shown from it.

**Cost.** Reads of a pair whose histograms are that wide may have to choose for themselves.

**Test.** `TestAnEntryLeavesAChoiceAmongWideHistogramsToReads`.
