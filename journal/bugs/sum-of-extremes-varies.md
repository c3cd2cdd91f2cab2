# A sum of huge values that cancel depended on their order

**Found by** a model that tested the kernels. With four series at the largest float of either sign, a sum of 353.3 came as 353.29999999999995, `+Inf` and `NaN`.

**Cause.** A partial sum is two floats. While the first holds a huge value, the second adds the ordinary ones with plain rounding. Two of the largest also overflow.

**Fix.** No exact sum fits those 16 bytes, but the fact that digits were dropped does. The lowest byte of the second float says how large they were, or that the sum has overflowed. If the result is then not far above that loss, the gateway splits the query again (`split.Termwise`), reads each series, and adds them with 2,200 bits. So a sum is either exact before its one rounding, or no addition has dropped as much as 2^-68 of it. In the second case the last digit can still depend on the order, if the true sum lies that near the middle between two floats.

`sum_over_time` and `avg_over_time` had the same mistake. Their samples are at hand, so a window whose sum is far below the series' extremes of both signs is added again on the node, in the order of time. That gives Prometheus' sum on every path. I first added those exactly too, and Prometheus' own suite failed: it expects 0 of `avg_over_time(metric11[1m])`, whose true mean is -44.85. So such a window cannot both be rounded once and agree with Prometheus.

| option | why not |
|---|---|
| scale an overflowing sum, as `avg` does | It ends `+Inf` and `NaN`, but the last digits still vary. |
| merge replies in a fixed order | The answer still depends on the path, and on where series are stored. |
| round every value to a place set by the largest | The sum is steady, but it is 0. |
| keep what the second float sheds in a list beside the row | Averages that decay to 1e-300 beside live ones would have such a list at every step. |
| compute again whenever a digit was dropped | Those same sums would always bring the gateway every series. |
| compute again whenever a sum cancels | So would 0.1 + 0.2 - 0.3, which two floats hold exactly. |
| one bit for "dropped" | After 1e38 + 0.1 + 0.2 - 0.3 - 1e38 + 5, nothing shows that the sum has been large. |

These were reasoned, not built. **What failed:** heeding the byte only at level 2. The error has eight bits fewer now, so at level 1 a mean of 19.902 came as 19.901999999996914. Heeding it always [was wrong too](loss-byte-reaches-last-release.md), so level 1 keeps the old arithmetic, and this bug.

**Cost.** About ten more vector instructions for each four values of every `sum`, a check for each value of `avg`, and a pass for the extremes in `sum_over_time` and `avg_over_time`. A series that meets a loss or a NaN goes on in portable code. None of this was timed. An unsure query reads its leaves up to four times, and then every series for ten minutes, within the gateway's memory limit.

**Not covered.** The fields of native histograms. Also a sum that Prometheus' engine makes of other operands, as in `quantile(1, sum(a * b))`. That has a fixed order, and Prometheus' own rounding.

**Tests.** `TestASumOfHugeValuesThatCancelIsRightOrUnsure` and `TestUsualSumsAreSure` in internal/read/shared/partial. `TestHugeValuesThatCancelLeaveTheSumOfTheOthers` and `TestHugeSamplesThatCancelAreAddedInOrder` in internal/read/gateway/engine.
