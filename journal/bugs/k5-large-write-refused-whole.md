# A remote write that is too large is refused whole (open)

**Found by** a model that tested real senders against the series limit.

**How it shows.** One target with very long labels takes a batch over the gateway's limit on a write. The batch gets 400, and the sender drops the other targets' samples with it.

**Cause.** A body is one snappy block, which is decompressed and decoded whole, and no sender splits a batch that is refused.

**Not fixed.** Committing a body in pieces was designed and not built. The decompressed block must still fit the gateway, so the limit would only move. And a small 2.0 body can stand for more labels than 15 s can store: it would get 503 for ever, and hold up all of that sender's data.

Two new series of good targets that went missing near the series limit in the same runs were not reproduced. The ledger's mistakes in [restart-forgets-steady-metrics](restart-forgets-steady-metrics.md) and [slow-series-refused-at-limit](slow-series-refused-at-limit.md) are of that kind, but nothing ties them to it.

**Test.** `TestOneTargetsHugeLabelsCostNoOtherItsSamples` in internal/write/remotewrite, expected to fail.
