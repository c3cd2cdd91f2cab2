# An import's label check got 422 once a job had had many targets

**Found by** the second model that tested the operator's tools. [An earlier fix](import-misses-external-labels.md) caused it.

**How it showed.** With 300,000 past targets in a job and a gateway of 512 MiB, an import of ten series failed, whatever its flags.

**Cause.** The check listed all of the job's `up` series.

**Fix.** It asks for the block's own targets, fifty at a time, which takes more requests.

**Test.** `TestTheLabelCheckAsksOnlyForTheBlocksTargets`.
