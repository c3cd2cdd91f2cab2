# A full gateway disk and one oversized batch stopped a Prometheus' writes

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** The batch got 503 61 times, and 2 of 11 samples of an ordinary series were stored.

**Cause.** [An earlier fix](remote-write-2-large-loses-samples.md) keeps long symbols in a file, and asked for a retry if that failed.

**Fix.** The series with those symbols are left out, with 400, and the others stored.

**Test.** `TestAGatewayWithNoDiskForSymbolsStoresTheRest`.
