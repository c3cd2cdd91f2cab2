# An export that is retried across the upgrade counts twice

**Found by** the model that tested the operator's tools.

**How it showed.** A sum of 1,000 read 2,000 until the next export.

**Cause.** The former series has a sample at the very time of its marker, so it gets none.

**Fix.** The request for an end has a hash of the point's value. If the former series has that value at that time, a [guessed marker](otlp-canary-ends-live-series.md) in the stream `~renamed`
is shown in its place. The sample stays stored. A marker a millisecond later would have passed the script, but range functions would still have counted the point twice.

**Test.** `TestAnUpgradeCountsAnOTLPSeriesOnce`.
