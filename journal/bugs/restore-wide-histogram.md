# A wide native histogram could not be restored

**Found by.** The model that tested the operator's tools.

**How it showed.** A histogram of 33,000 buckets got 204 and was backed up. The restore rejected it as over 256 KiB.

**Cause.** A restore sends float counts, of 8 bytes each, and remote write limits the encoded size. OTLP has no such limit. Reading on showed that 16 very wide histograms in one run could also make a frame too large to decode.

**Fix.** Only the gateway's memory limits a histogram in a restore or an import, and it is counted before decoding. The normal form bounds an exponential histogram at 1.2 million buckets. A run in a frame ends at 1 MiB. Sending whole counts as integers, as the report suggested, would not have covered OTLP.

**Failed attempt.** The first version gave the counted memory back even when it did not fit, so the request went on without that sample and got 204. Its test caught that.

**Tests.** `TestOnlyMemoryLimitsAHistogramInHistory`, `TestARunOfTheWidestHistogramsCanBeReadBack`, and the restore in `TestAClusterThatHistogramsCrashedStarts`.
