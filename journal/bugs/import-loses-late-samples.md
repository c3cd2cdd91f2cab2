# An import of a data folder lost samples that Prometheus had moved to chunks

**Found by** the model that tested backup, restore and import.

**How it showed.** Prometheus was compacting its late samples, or was stopped while it did. The import stored 1,500 of 16,000 samples, with exit code 0.
It also stored 389 of 399 histograms, after a request that had a stale marker among them.

**Cause.** The logs were replayed without `chunks_head`. A record in the log of late samples says that a series' earlier ones are there, and with a reference of 0 the library believes it although nothing is.
The stale marker is logged before its request's histograms, so a replay takes the earlier of those for out of order.

**Fix.** The copy of the log of late samples loses those records. The chunks of samples that came in order are copied too.

**Rejected.** Copying all of `chunks_head`. By the library's code, it lacks the late chunks that a running Prometheus still buffers, and keeps some that were compacted and may since have been deleted.

**Tests.** `TestImportOfAFolderGivesWhatItsQuerierReads/late_during_a_compaction` and `TestImportKeepsTheHistogramsBeforeAMarkerInTheirRequest`.

**Cost.** `$TMPDIR` holds `chunks_head` too, twice for a moment. While their chunk is still open, those histograms need [another fix](import-drops-overtaken-histograms.md).
