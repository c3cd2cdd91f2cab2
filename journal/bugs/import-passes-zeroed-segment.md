# An import passed over a zeroed segment that was not the log's last

**Found by** a model that tried to break the fixes of imports.

**How it showed.** With the second of three segments zeroed, 3,000 of 9,000 samples were missing, and the command exited with 0.

**Cause.** The fix of import-passes-zeroed-pages looked only at the last segment's end.

**Fix.** No page of any segment may begin with padding. That replaces the earlier check.

**Test.** `TestPagesOfZerosAreNotTakenForPadding`.
