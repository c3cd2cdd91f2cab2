# A widening never compared its copy with the source

**Found by** a model that read the journal.

**How it showed.** It did not show. A sample that the copier skipped would have been lost when the source was purged.

**Cause.** The check had been left out, since it reads all history again.

**Fix.** At level 2, the coordinator has the sources count their samples, waits for a round of copies, and has the targets count theirs. Both select as a query does.
Samples only expire, so the targets must have at least as many. Counts are by powers of two of the age, so that fresh writes cannot make up for a skipped old sample. Where the counts of an age are equal, so must be the sums of the samples' hashes, which cover labels, times and values. Three failed comparisons cancel the move.

**What lost.** Hashes alone differ whenever a late write falls between them. Counts alone, the first fix, passed a wrong value, and a skip that a late write made up for. Counting while writes are frozen would hold them for as long as history takes to read.

**Cost.** A move reads its history twice more, from the bucket too. The count does not check the values of an age that gains a sample meanwhile, the last hour before the retention floor, or what is written after it began.

**Test.** `TestAMoveSwitchesOnlyIfItsCopyHasEverySample` plants a skip, and `TestATallyNoticesAnotherValueTimeOrSeries` other flaws. Every move in the stores' tests also demands equal counts and hashes, so that a sound copy is not cancelled.
