# An import left out blocks that Prometheus merged meanwhile

**Found by** a model that tried other testers' leads.

**How it showed.** It exited with 0, and 3,600 of 6,000 samples were missing.

**Cause.** The merged block was not in the listing, and each block that had vanished passed for a folder that is no block.

**Fix.** What was read counts only if the folder lists the same blocks afterwards. Otherwise it is read again. A block that goes later fails the import, as before.

**Test.** `TestBlocksThatAreMergedAfterTheListingAreFound` forces the order with a pipe.
