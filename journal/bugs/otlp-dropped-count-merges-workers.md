# A drop rule on a histogram's `_count` merged OTLP workers' buckets

**Found by** the model that tested clients and connectors.

**How it showed.** Two workers with equal resources were rightly apart. After `drop add took_count`, a rate of their buckets was 7335 for 2, with no warning.

**Cause.** Only `_count` carried the claim. The rule took it out of the request, so no shard judged the point, and the other series went to the plain labels.

**Fix.** A point is led by a series that no rule matches: its highest bucket, or else a quantile or its sum. A process that has its own series there stays apart, so the change of lead moves nobody.

**Tests.** `TestADropRuleTakesOnlyTheSeriesThatItMatches` and `TestWorkersThatStartUnderARuleOnTheirCountAreSetApart`.
