# An import took a flipped length near the log's end for a torn record

**Found by** the third model that tested the operator's tools. [The first fix](import-damaged-wal-silent.md) had left it.

**How it showed.** One bit of a length was flipped, 40 records before the end. The import stored 5,220 of 6,000 samples, and exited with 0.

**Cause.** A record whose length passes the end of the last segment counts as torn, and is cut off with all that follows.

**Fix.** It is damage if its checksum fits any shorter run of the bytes behind it. A torn record of a whole page fits by chance once in 130,000 (calculated), and the import then stops with a message.

The next tester found, as import-zeroed-header-silent, that a zero for a type passed for padding, and a wholly wrong header for a torn one. Padding must now be all zeros, and a torn record must hold no whole fragment.

**Test.** `TestAWrongHeaderIsNotTakenForATornRecord`.
