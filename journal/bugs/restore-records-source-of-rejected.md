# A restore records its source for a sample that it did not store

**Found by** the model that tested this round's fixes of loads. It came with [the sources in backups](import-source-not-on-record.md), and is open.

**How it showed.** A cluster had replica b's rule results, and a backup of a's imported ones was restored into it, with exit code 1 for the conflicts. Every import of a's blocks then exited with 1 too. No sample is wrong or lost.

**Cause.** `restoreSources` asks only whether a sample is stored at a record's time. So b's samples go on record as a's, and a's import meets its own source with another value.

**No fix was tried.** A record does not carry its sample's value, and to add it changes the log's entries. A reply does not say which samples were rejected.
To send no sources after any rejection would take them from every other series, whose later imports would again be guesses.

**Test.** `TestKnownARestoreRecordsTheSourceOfARejectedSample`.
