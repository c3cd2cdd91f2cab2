# An export that is retried across the upgrade counts twice

**Found by** the model that tested the operator's tools.

**How it showed.** A sum of 1,000 read 2,000 until the next export.

**Cause.** The former series has a sample at the very time of its marker, so it gets none.

**Fix.** The request for an end has a hash of the point's value. If the former series has that value at that time, a [guessed marker](otlp-canary-ends-live-series.md) in the stream `~renamed`
is shown in its place. The sample stays stored. A marker a millisecond later would have passed the script, but range functions would still have counted the point twice.

**A second fix.** If later exports had been stored before the upgrade, both names counted from those until the next export. The shard now reports that, and the gateway ends the new series at the former one's next sample.
No later point refutes an end from before the upgrade. Moving those samples to the new name lost on paper, since the former series may be another scope's.

**Tests.** `TestAnUpgradeCountsAnOTLPSeriesOnce`, `TestAnExportThatIsOvertakenAcrossAnUpgradeCountsOnce`.
