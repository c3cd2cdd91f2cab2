# Leads that nobody has followed

Models that tested the fixes left these. None has a test yet.

| lead | evidence |
|---|---|
| At feature level 1, a pair's answers depend on which release's node serves them. | Up to 86 points differed. |
| A run of the tests of internal/read/node/summary failed, and its kept output names no test. | One of five. 36 later runs passed. |
| The store and the function can choose differently for a histogram that a replica shares with a sender that has no name, if its buckets come and go. | One of 20 seeds of the store's model with such buckets added, also with no handovers and no following of `+Inf`. |
| After a rolling upgrade from 0.4.0, a gateway's cache may keep that release's choice between replicas. | A pair's `count` differed from `exact=true` in 2 of 5 runs, with no control. The cache's key lacks `dedup.Version`. |
| A joined sum of huge values that cancel is wrong inside a subquery. | 70 of 200, as at ab904ff9. It may be [Prometheus' own rounding](bugs/sum-of-extremes-varies.md). |
| A gateway's restart under 30,000 rules has become dearer. | 42,000 retries and 91 s of lag, against 4,800 and 38 s at ab904ff9. One run each, on shared cores. |
| One silent gateway delays a healthy sender's alerts on a shared recording rule. | By up to about 55 s. |
| A read of dense replicas cannot be cancelled while it chooses among them. | Read. |
| A lone deletion can get 503, "another deletion came first", if a shard fails over meanwhile. | Seen once in a test. It probably met its own first try. |
| `TestNoPanelLeavesItsSummaryWhileAHotShardsKeepersChange` can fail on a crowded machine. | Once, at a load of 200 on 32 cores, four nodes did not divide the summaries in time. A node under a tenth of a core is never hot, which may be why. |
| The recorder's scenario `flood-storm` reports violations. | 6, with 5 failed queries, in one run on a loaded machine. |
| After going back to 0.4.0, the next widening of a metric that this release widened may not end. No sample was lost. | It had not ended after 20 to 100 s in three runs, and took 5 s in a later one. The cause is unknown. |
