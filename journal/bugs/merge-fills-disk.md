# A merge of files could use up a full disk's reserve

**Found by** a model, by reading. It was not shown on a running cluster.

**Cause.** A merge of up to 1 GiB was tried after every checkpoint, and wrote until the disk was full. The reserve is at most 256 MiB, and the log needs it.

**Fix.** Merges start only while their inputs together fit beyond the reserve. Expired files are deleted as before.

**Test.** `TestFilesAreMergedOnlyWithRoomToSpare` in internal/store.

**Cost.** One `statfs` for each merge. A nearly full disk has more, smaller files.
