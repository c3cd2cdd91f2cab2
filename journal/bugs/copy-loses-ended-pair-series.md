# A node that caught up by a copy lost whole series of a pair that had retired meanwhile

**Found by** the model that tested the last fixes for pairs. [Tentative samples](k7-pair-mixes-replicas.md) caused it, and [the fix before](copy-loses-tentative.md) had missed it.

**How it showed.** All 2,112 samples of 64 series were missing from the node's answers.

**Cause.** A copy asked only for the series that ended after the oldest newest sample that the node knew. A series whose newest sample is withdrawn ends before that.

**Fix.** It asks for all that have retired since its position, whenever they ended.

**Cost.** It may fetch more entries of catalogs. `TestACopyCostsWhatIsMissing` passes unchanged.

**Test.** `TestACopyKeepsASeriesThatRetiredWithItsNewestSampleWithdrawn`.
