# A gateway's cache keeps 0.4.0's choice between replicas

**Found by** the model that tested pairs. After a rolling upgrade, a pair's `count` differed from `exact=true` in 2 of 5 runs.

**Cause.** The two releases choose differently among the same samples, and no shard reports that as a change.

**Fix.** A cache key has the feature level and the set of releases that the live nodes run. It was not tried with that tester's load.

**Cost.** Cached results are computed again when a roll begins, when it ends, and at `upgrade finalize`.

**Test.** `TestNoCachedStepOutlastsTheReleaseThatComputedIt`.

**Still open,** now between 0.5.0 and the next release. While releases are mixed, the answer depends on the node that serves it. To prevent that, new nodes would have to keep 0.4.0's wrong choices until the upgrade is finalized, which was not tried.
