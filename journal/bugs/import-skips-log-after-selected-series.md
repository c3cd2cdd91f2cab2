# An import skipped the log behind a block of selected series

**Found by** the model that tested suspects from the journal.

**How it showed.** 150 of 1,950 samples were stored, with exit code 0.

**Cause.** The log was read only from the end of the last block, though such a block holds only some series.

**Fix.** Such blocks do not count, as in Prometheus' library. It costs nothing.

**Test.** `TestImportOfAFolderGivesWhatItsQuerierReads`, which compares with what the library reads from the same folder.
