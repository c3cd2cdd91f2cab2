# An import left out all that followed a damaged byte in the log

**Found by** the model that tested the operator's tools.

**How it showed.** One flipped bit in `wal/00000000`: 2,300 of 20,000 samples were stored, with exit code 0.

**Cause.** Prometheus' library repairs a log by cutting it off, and tells only its logger.

**Fix.** Every segment of the copied logs and their checkpoints is read first, and damage stops the import with the file's name. Only the last segment may end within a record.
The logs are also copied before the blocks are listed, so a running Prometheus cannot move samples out of both.

**A first attempt** left the torn record for the library to repair. The test then got 121 of 241 samples: after a repair the library does not load the log of late samples. The import cuts that record off its copy itself.

A flipped length near the end was [mended later](import-damaged-length-silent.md).

**Cost.** The logs are read twice. **Test.** `TestImportStopsAtADamagedLog`.
