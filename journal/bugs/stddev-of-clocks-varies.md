# The variance of large, close values changed in its last digit

**Found by** a model that tested the kernels. Over 1,024 clocks within 0.1 s, about 340 of 964 points differed among identical requests.

**Cause.** A mean has 106 bits, of which the time of day took 36. The distances from it then had noise within the 76 bits that `variance` trusts, and that broke ties.

**Fix.** The sum of close values is a whole number of quarters of the mean's last place. `tailOf` finds that number from the mean and the count, and so restores the lost digits before each merge. Values that are not close have a spread that hides the noise. The rows keep their format.

**What lost,** by reading. Trusting fewer bits as the mean grows beside the spread: none are left for values a few places apart.

**Test.** `TestTheVarianceOfLargeCloseValuesIsRoundedOnceInAnyOrder` in internal/read/shared/partial compares with exact fractions.

**Cost.** Three more divisions for each value of `stddev` and `stdvar`; not timed. The summaries' fingerprint changes, so each node warms up once after the upgrade.
