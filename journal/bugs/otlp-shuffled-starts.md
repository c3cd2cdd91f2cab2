# Shuffled OTLP points with their own start times took quadratic time

**Found by** the model that fixed [shuffled-write-stalls-cluster](shuffled-write-stalls-cluster.md).

**How it showed.** A day of such points, over a day that was still in memory, took 10 s to apply.

**Cause.** A shard sorts the samples of one run, and each start time begins a run.

**Fix.** The gateway puts the samples of each series of an OTLP request in order of time. 21,600 shuffled points between as many stored ones then took 0.3 s from request to reply, on three cores.

**Test.** `TestShuffledPointsReachTheirShardInOrder` in internal/write/otlp.

**Attempts and guesses.** Sorting across runs on the shard would change which stream is first.

**Cost.** A map of the series for each request whose points are not in order of time.
