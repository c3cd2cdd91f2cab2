# A remote write that is too large is refused whole

**Found by** a model that tested real senders against the series limit.

**How it shows.** One target with very long labels takes a batch over the gateway's limit on a write. The batch gets 400, and the sender drops the other targets' samples with it.

**Cause.** A body is one snappy block, which is decompressed and decoded whole, and no sender splits a batch that is refused.

**Fix.** A body that is over a limit is decompressed as a stream and committed in pieces, which are halved while they are too large once decoded. The reply stays 400, so that the sender's log
shows the limit, and says whether any sample was left out. If a piece fails, the reply is 503, and the series that are known by then make the next try cheaper.

**What it still left out** is in [oversized-write-loses-samples](oversized-write-loses-samples.md).

**Attempts and guesses.** A first design decompressed the block whole, which only moved the limit. The libraries have no streaming decoder for snappy's block format, so there is a small one.
Its first test failed, because klauspost's encoder copies from any distance. Prometheus' and vmagent's keeps to 64 KiB, and the window is at least 4 MiB.

Two new series of good targets that went missing near the series limit in the same runs were not reproduced. The ledger's mistakes in [restart-forgets-steady-metrics](restart-forgets-steady-metrics.md) and [slow-series-refused-at-limit](slow-series-refused-at-limit.md) are of that kind, but nothing ties them to it.
A later attempt kept three nodes of 64 MiB at the limit for seven minutes, and killed each once. 300 good series were replaced at three a request, mixed with a runaway's new ones, and 358 of 394 requests got 400. All 118,200 samples of the 1,479 good series were stored.

**Tests.** `TestOneTargetsHugeLabelsCostNoOtherItsSamples`, `TestAWriteInPiecesThatFailsIsToBeSentAgain` and `FuzzUnsnapper` in internal/write/remotewrite.

**Cost.** None for a write within the limits. One that is over them holds up to about the limit again in memory that no request counts, so a gateway stores one at a time.
