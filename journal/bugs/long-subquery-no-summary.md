# A subquery of over 200,000 steps never got a summary

**Found by** the model that tested the control plane. `avg_over_time(sum(up)[10d:5s])` missed 50 times in 150 s, and the plan stayed empty.

**Cause.** Past 200,000 steps a request asked only for a window of its own fixed times. Those differ at each request, so nothing counted as a repeat.

**Fix.** A request asks for its sliding window up to the 16 million steps that a grid may have, which is far above what the limit of 2 million steps lets a subquery round up to. The budget decides whether it is granted.

**Test.** `TestASubqueryOfManyStepsGetsOneSummary`.

**Cost.** A range with a step of a few milliseconds that ends now also gets a sliding window, whose upkeep counts against the budget.
