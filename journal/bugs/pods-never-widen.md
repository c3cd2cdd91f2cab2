# A metric with `pod` and no `instance` was never widened by itself

**Found by** a model that tested widening.

**How it showed.** One shard kept 28,000 series, where the command left 14,000.

**Cause.** The census added up each shard's largest pod. With no instance those are different pods.

**Fix.** For such a source it takes the largest of them.

**Test.** `TestPodsWithNoInstanceAreNotTakenForOne`.
