# Late OTLP points of an earlier run became another series

**Found by** the model that tested clients.

**How it showed.** One process ran three times, and the points of its second run came after those of its third. A sum of 5 read 10.

**Cause.** As in [otlp-retry-counts-twice](otlp-retry-counts-twice.md): a shard knew two start times.

**Fix.** A point whose span overlaps no other process's is stored in the series, whenever it comes.

**Test.** `TestWhichProcessesShareASeries` and `TestSendersKeepTheInvariants` in internal/write/otlp.

**Attempts and guesses.** Looking at the samples between a point's start and its time was the hint. They do not say whose they are, so the second late point of a run would have been turned away for the first.

**Cost.** As there.
