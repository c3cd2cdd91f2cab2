# A sum in or over a subquery has Prometheus' rounding (open)

**Found by** a model that tested the fixes of sums. With huge values that cancel, such a sum was wrong in 13 of 40 seeds. Prometheus was wrong in 19, but the manual says that a sum is rounded once.

**Cause.** Those sums are left to Prometheus' engine, which above a join adds in the order of a map.

**Attempt.** Using our own summing for every `sum` and `avg` of floats in that engine mended four forms of query. But it returns series in the order of a map, so ties under `topk` and the last digits of `stddev` and of histograms would vary, and those had to be left out.
It also adds a pass over each operand. It was neither timed nor tried on a cluster, so it was not kept.

**Test.** `TestKnownASumOfASubqueryHasPrometheusRounding`.
