# A full gateway disk and one oversized batch stopped a Prometheus' writes

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** The batch got 503 61 times, and 2 of 11 samples of an ordinary series were stored.

**Cause.** [An earlier fix](remote-write-2-large-loses-samples.md) keeps long symbols in a file, and asked for a retry if that failed.

**Fix.** The gateway keeps the body compressed, so this batch needs no disk. A first fix left the series with those symbols out, with 400, which [lost valid samples](oversized-write-loses-samples.md).
A batch that does not fit in memory even so gets 503 until the disk is freed.

**Test.** `TestAGatewayWithNoDiskStoresAllOfAWriteOrRefusesIt`.
