# `stdvar` of integers changed in the last digit between requests

**Found by** the model that tested answers.

**How it showed.** 9 to 15 of 420 points differed by one unit in the last place from one answer to the next.

**Cause.** Dividing by the running count leaves noise near 2^-100 whose sign depends on the order. The variance of a few integers often lies exactly between two floats, and the noise broke the tie.

**Fix.** The result is first rounded to 76 bits, which makes it a tie again. Exact sums of squares would have changed the stored steps' format.

**Cost.** A variance within 2^-76 of a tie, about one in eight million, may be rounded the other way, in every order alike. Values whose spread is under 2^-27 of their mean still have more noise than that.

**Test.** `TestTheVarianceOfIntegersIsRoundedOnceInAnyOrder`, against rational arithmetic.
