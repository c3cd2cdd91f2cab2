# `sum` of OTLP exponential histograms put counts in the wrong bucket

**Found by.** The model that tested answers.

**How it showed.** With counts `[7]` and `[0, 0, 0, 0, 5]`, about three sums in five had all 12 in the upper bucket.

**Cause.** The translator spells three or more leading zeros as an empty first span. If that histogram came first, `KahanAdd` added to the bucket of the next span. It is the silent form of histogram-panic-crash-loop.md.

**Fix.** The same normal form.

**Tests.** `TestASumOfTwoHistogramsIsPrometheusInOneOrder` and `TestSumsOfHistogramsCountEachObservationOnceInAnyOrder`, which store histograms in random spellings.
