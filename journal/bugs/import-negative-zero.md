# An import over remote write failed for -0

**Found by** the model that tested the operator's tools.

**How it showed.** Exit code 1 and "another value is stored", for a rule that recorded -0.

**Cause.** Prometheus' remote write sends -0 as 0, its blocks keep -0, and the store compared bits.

**Fix.** At a time that is already stored, -0 and 0 count as the same value, and the first stays. It costs nothing.

**Test.** `TestImportOverRemoteWriteTakesMinusZeroForZero`.
