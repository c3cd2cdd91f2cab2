# A data folder with a lost+found could not be imported

**Found by** the model that tested the operator's tools.

**How it showed.** "permission denied" for `lost+found/meta.json`, and nothing was imported.

**Cause.** Every folder was tried as a block.

**Fix.** That one is passed over. Other unreadable folders still stop the import, since they may be blocks. It costs nothing.

**Test.** `TestImportOfAFolderGivesWhatItsQuerierReads`.
