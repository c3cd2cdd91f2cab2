# An import brought back late samples that Prometheus had deleted

**Found by** the model that tested the operator's tools.

**How it showed.** All 100 out-of-order samples of a deleted series were imported from the data folder.

**Cause.** The library writes its out-of-order head without the head's tombstones, although its queries apply them.

**Fix.** The import writes that block itself, with the tombstones. It costs nothing.

**Test.** `TestImportOfAFolderGivesWhatItsQuerierReads`.
