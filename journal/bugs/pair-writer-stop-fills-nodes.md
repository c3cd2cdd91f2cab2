# When a pair's writer stopped, nodes held 2.4 times their memory

**Found by** the model that tested tentative samples, which caused it.

**How it showed.** With 130,000 series on nodes of 256 MiB, anonymous memory rose from 222 to 604 MiB in the five minutes after the writer stopped.

**Cause.** Every series kept five minutes of samples twice, unpacked, and a copy of its rule. I had measured the 3 KB, and only documented it.

**Fix.** Samples are tentative for four scrapes or 30 s, and their lists grow by two places at a time. Storing them for good reads nothing.

**Rejected.** A budget for each shard would keep five minutes where there is room. But some of a target's series would then give up sooner than others, which mixes replicas at every long stall.

**Test.** `TestASeriesHasFewTentativeSamples` in internal/store. The finder's script now peaks at 314 MiB.

**Cost.** A stall of one queue for over four scrapes [mixes replicas](k7-pair-mixes-replicas.md) again. The minute after a hole in the writer's scrapes still takes 1.35 KB a series, and native histograms more. No guard counts that.
The scrape at which a stopped writer's stand-ins become final took 8.9 µs a series, against 0.7 after it, with 50,000 series on one shard in one run. That was left as it is.
