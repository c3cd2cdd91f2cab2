# `cardinality` was off by up to 6%

**Found by** the model that tested the operator's tools.

**How it showed.** Of 100 labels with 2,000 values, 24 were off by over the promised 3%.

**Cause.** The count came from the 1,024 lowest hashes, for which 3% is one standard error.

**Fix.** A label with more values also has the HyperLogLog sketch of distinct counts, whose standard error is 0.8%. The sample still gives the growth.
That adds 16 KB to a node's reply for each such label. Sixteen times the sample would have added about ten times that.

**Test.** `TestValuesAreCountedWithinThreePercent`.
