# A token file with a byte order mark is refused

**Found by** the model that followed up earlier reports. The message blamed line 1, which looked like a comment.

**Cause.** The mark counted as part of the first word.

**Fix.** It is skipped.

**Test.** `TestATokenFileMayBeginWithAByteOrderMark`.
