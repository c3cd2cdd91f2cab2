# A flipped bit crashes a controller at every start

**Found by** the model that tested repairs. The bit was in the list of free pages.

**Cause.** The start read only the entries, and writes trust that list.

**Fix.** The start checks the pages, and a write that panics sets the log aside too.

**Tests.** `TestAFlippedBitInTheListOfFreePagesIsFoundAtTheStart`.
