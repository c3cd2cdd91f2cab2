# A rollout within the series limit held its whole sender for 90 s

A model that tested overloads found it. Nodes of 512 MiB at 71% of their limit had all their 1.6 million series replaced in one scrape. After 37% every queue got 503, for 91 s, and the sender fell 141 s behind.
Another, which tested pairs, saw a third of the pods replaced at 63% hold both replicas for minutes.

**Causes.** For the pair, uncounted samples, notes and events had lowered the ceiling. Now that [samples give way to series](../a-node-asks-before-it-grows.md), that rollout fits, and nothing waits.
The whole rollout does not fit: old and new take 57% of the memory, and a checkpoint of one of its four shards 14% more. Old series retired only three scrapes after their stale markers, in case those were of a failed scrape.

**Fix.** Near the ceiling, and within the limit, a growing shard's marked series retire at once. One that comes back is a new series. In one run a write then waited up to 17 s, and the sender fell 48 s behind.

**Open.** Those writes still get 503 meanwhile. Series retire in waves, at about half the rate of that rollout, and the fullest node was at 89% of `--memory` as it was.
Larger waves were not tried, since [they once overran nodes](../retiring-takes-memory.md).

**Tests.** `TestOnACrowdedNodeARolloutsOldSeriesRetireAtOnce`, `TestSamplesHaveWhatSeriesLeaveAndGiveWayToNewSeries`, `TestKnownAWholeRolloutWithinTheLimitMeetsTheCeiling`
