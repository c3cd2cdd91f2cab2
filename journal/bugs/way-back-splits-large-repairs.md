# The way back lost repairs where one evaluation was larger than a backup's page

**Found by** the model that tested that fix.

**How it showed.** 16,000 series with long labels were repaired from 2 to 10. After a restore with 0.5.0 or 0.6.0, about 40% showed 2, and the restore rejected duplicates.

**Cause.** One instant that is too large for a page is divided by a hash of labels, which included the stream's name. So a result and its revision were in different pages, and both were saved as plain samples.

**Fix.** From level 4, a stream has the hash of its series. A restore is the way back only after `finalize`. Nodes of 0.6.0 divide otherwise, so a backup from before that is divided as theirs are.
The cursor says which way its instant began with, since a change midway would skip streams.

**Tests.** `TestAResultAndItsRevisionAreInOnePage`, `TestAnInstantLosesNoStreamIfTheLevelRisesMidway`.
