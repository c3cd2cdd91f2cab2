# A sum of huge values that cancel depends on their order

**Open.** Found by a model that tested the kernels. With four series at the largest float of either sign, a sum of 353.3 came as 353.29999999999995, `+Inf` and `NaN`.

**Cause.** A partial sum is two floats. While the first holds a huge value, the second adds the ordinary ones with plain rounding. Two of the largest also overflow.

**Why it is open.** No fix fits those 16 bytes: the huge part takes 64 bits, and tenths that add up to hundreds take over 60 digits and an exponent. No fix was built.

| option | why not |
|---|---|
| scale an overflowing sum, as `avg` does | It ends `+Inf` and `NaN`, but the last digits still vary. |
| merge replies in a fixed order | The answer still depends on the path, and on where series are stored. |
| round every value to a place set by the largest | The sum is steady, but it is 0. |
| keep what the second float sheds in a list beside the row | This is the fix to try. It changes the vector kernels, the packed steps and the nodes' replies, and so needs a feature level. |

**Test.** `TestKnownASumOfHugeValuesThatCancelDependsOnTheirOrder` in internal/read/shared/partial.
