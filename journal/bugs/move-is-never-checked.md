# A widening never compared its copy with the source

**Found by** a model that read the journal.

**How it showed.** It did not show. A sample that the copier skipped would have been lost when the source was purged.

**Cause.** The check had been left out, since it reads all history again.

**Fix.** At level 2, the coordinator has the sources count their samples, waits for a round of copies, and has the targets count theirs. Both select as a query does.
Samples only expire, so the targets must have at least as many. Counts are by powers of two of the age, so that fresh writes cannot make up for a skipped old sample. Three short counts cancel the move.

**What lost.** A hash would check values too, but two hashes differ whenever a late write falls between them. Counting while writes are frozen would hold them for as long as history takes to read.

**Cost.** A move reads its history twice more, from the bucket too. The count does not check values, the last hour before the retention floor, or what is written after it began.

**Test.** `TestAMoveSwitchesOnlyIfItsCopyHasEverySample` plants a skip. Every move in the stores' tests also demands equal counts, so that a sound copy is not cancelled.
