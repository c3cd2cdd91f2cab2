# A sum of native histograms above the leaves counted a bucket twice

**Found by** the model that fixed the sums on the shards, by reading.

**How it showed.** In a test, `sum(h * on (pod) one)` over three schemas and zero thresholds had 129 observations in its buckets and a count of 127.

**Cause.** The gateway leaves that sum to Prometheus' engine, whose result depends on the order of the terms. Above a join that is the order of a map.

**Fix.** If a query's histograms differ in their zero thresholds, or have a bucket within the zero bucket, each such group is summed as on the shards before the engine gets it.

**Test.** `TestASumOfHistogramsAboveTheLeavesIsThatOfALeaf`.

**Cost.** A pass over the leaves' histograms for each query that the engine evaluates, and for those queries one more over each sum's operand.
