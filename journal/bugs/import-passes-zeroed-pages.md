# An import took pages of zeros for the end of Prometheus' log

**Found by** a model that tried other testers' leads.

**How it showed.** With the last 64 KiB zeroed, it exited with 0 and 4,600 of 20,000 samples were missing.

**Cause.** Any run of zeros passed for padding.

**Fix.** Padding fills only the rest of a page, so a whole page of zeros is damage. Zeros from the end of a record to the end of the last page are still just what padding looks like.

**Test.** `TestPagesOfZerosAreNotTakenForPadding`.
