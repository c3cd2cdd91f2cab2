# A restore turned a histogram's sum of -0 into 0

**Found by** the model that tested backup, restore and import.

**How it showed.** A restore into the same cluster gave exit code 1 and "another value is stored". In a new one, `1 / histogram_sum(h)` changed its sign.

**Cause.** Prometheus' generated encoder leaves out a sum that equals 0, and a histogram's digest went by its bits.

**Fix.** The loader adds the field itself, and so does a node that sends raw samples, where the backup had lost it already. The digest takes -0 for 0, [as floats do](import-negative-zero.md), or an import would now conflict with Prometheus' own remote write.

**Test.** `TestAHistogramsSumOfMinusZeroIsLoadedAsItIsAndEqualsZero`. **Cost.** None measured.
