# Ended series show after a takeover

**Found by** the model that tested rules. After gateways restarted, rules for `topk(1, …)` had two series.

**Cause.** The old owner had written a time and not saved it. The next evaluated that time with later samples, and never learned of the first result.

**Fix.** A result is saved by compare-and-set before it is written, and whoever finds it writes that one. Reading the store in its place was rejected: it cannot tell half a write from another result, or one twin's series from the other's. A result of over 20,000 series, or one made while nothing can be saved, may still be doubled for one time. The next owner ends those strays after a millisecond. It costs one more save for each stage that has output, and one query for each rule after a takeover.

**Tests.** `TestATimeHasOneResultIfItsOwnerDiesWhileWriting`, `TestATimeHasOneResultIfItsWriteFailsHalfway`, `TestSeriesEndThatWereWrittenWithoutBeingSaved`.
