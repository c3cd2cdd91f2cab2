# A backfill no longer fills single holes in a named replica's history

**Open.** **Found by** a rerun of an older case, at 9f94a4e9. It passed at 4c8455b0.

**How it shows.** Six sources with `prometheus_replica` have recorded a rule every minute, but for one evaluation in 20. After three backfills 36 of 36 holes remain, and each exits with 0. No recorded sample is hidden.

**Cause.** Not traced, and no fix was tried. The suspect is 42e69c7f, which writes a backfill over a pair's history as the last replica.

**Test.** None in Go yet.
