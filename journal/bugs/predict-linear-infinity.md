# `predict_linear` gave NaN where Prometheus gives an infinity

**Found by** the model that tested answers.

**How it showed.** With a negative offset and `+Inf` after the evaluation time, `predict_linear(...) > 0.9` did not fire.

**Cause.** The error term of a compensated sum is NaN once the sum is infinite, and was added to it.

**Fix.** The sums of values are settled as all others are, at no cost.

**Test.** `TestPredictLinearOverAnInfinityAfterItsOrigin`.
