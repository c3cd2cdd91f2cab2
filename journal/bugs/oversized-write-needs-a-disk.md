# An oversized write gets 503 for as long as its gateway's disk fails (open)

**Found by** the model that compared the documents with the promises, by which writes go on when a gateway's disk is full or hangs.

**How it shows.** A 2.0 write that is over the limits, and whose symbols take over half of the limit even when compressed, gets 503 until the disk works. Its sender's later samples wait.

**Cause.** Any series may refer to any symbol, and the body can be read only once. So the symbols must be kept, and they fit neither in memory nor on the disk.

**Attempts and guesses.** Two are in [oversized-write-loses-samples](oversized-write-loses-samples.md). Answering 400 lost valid samples. Compressed pages shrank the case to this. What is left is to lose samples, to pass `--memory` or to refuse,
and only the last can be made good later.

**Test.** `TestKnownAnOversizedWriteIsRefusedWhileItsGatewayHasNoDisk`.
