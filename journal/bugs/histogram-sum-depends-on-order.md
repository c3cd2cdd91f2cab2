# `sum` of native histograms counted a bucket twice in some requests

**Found by.** The model that tested answers.

**How it showed.** A group with mixed schemas and zero thresholds had 123 observations in its buckets in some replies, and 143 in others.

**Cause.** Prometheus' addition moves low buckets into the zero bucket, then lowers the resolution, and then adds a coarse bucket that holds them again. How far it widens the zero bucket depends on the order too. Our order follows shards, workers and replies.

**Fix.** A partial sum keeps one subtotal for each zero threshold. Only the final step picks the common threshold, from all of them, and it empties the buckets that it moves. The report suggested rounding the threshold up to a bucket boundary whenever schemas and thresholds differ. That would have departed from Prometheus even where all its orders agree. The same addition drops the buckets that lie within the zero bucket from every term but the first; ours keeps them all.

Prometheus also inserts new buckets one by one, in quadratic time: 1.9 s to add two histograms whose 125,000 buckets alternate. A wide term gets its room first, which takes 60 ms.

**Tests.** `TestWideHistogramsAddUpAsNarrowOnesDo`, `TestSumsOfHistogramsCountEachObservationOnceInAnyOrder` and `TestASumOfTwoHistogramsIsPrometheusInOneOrder`.

**Cost.** A step of a summary or a reply holds one histogram for each distinct threshold in its group. Partial results have a new flag.
