# The half push could leave a metric's shards undivided

**Found by** the model that ran the three named failures on 0.4.0.

**How it showed.** In one run of `tidemark-bench half-push`, the added summary answered under the half-pushed version. No answer was wrong, but the run had not tested the promise.

**Cause.** The version went to whichever nodes asked first. A metric of 24 shards is in six bundles, and each needs only one of its two warm replicas.
With 8 of 14 nodes reached, the second run showed it: all 24 shards had the version, and the summary gave all 8 answers of the hold.

**Fix.** The halting leader passes over the warm replicas of the metric's first shard. The scenario counts the shards on each side, and fails unless both have some, or if the new summary answers meanwhile.
With three controllers it allows that the next leader has already resumed the push.

**Test.** `TestHalfPush` runs the scenario.
