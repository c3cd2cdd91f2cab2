# A remote write 2.0 batch that was too large still lost valid samples

**Found by** the third model that tested senders. [The first fix](k5-large-write-refused-whole.md) had listed it as a limit.

**How it showed.** A real Prometheus sent 700 series with 36 KB of labels each to a gateway of 128 MiB. 696 of 1,400 samples were stored, with 400.

**Cause.** In 2.0 all texts come first, and any series may refer to any. The gateway dropped the long ones for which it had no memory.

**Fix.** Those go to a file in the gateway's folder, which has no name and ends with the request. Each piece gets only the ones that it uses.

**An option that lost.** Decompressing the body again for each piece needs no file, but works only for a body that is itself small enough to keep.

**A first version** answered 503 if the file failed. The next tester showed, as full-gateway-disk-stalls-prometheus, that a full disk then held up all of that sender's data. [A later fix](oversized-write-loses-samples.md) has replaced that file.

**Test.** `TestOneTargetsHugeLabelsCostNoOtherItsSamples`, whose case with too many symbols now expects every sample.
