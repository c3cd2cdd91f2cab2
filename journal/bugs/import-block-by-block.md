# Late samples were left out as another replica's

**Found by** the model that tested the operator's tools.

**How it showed.** One Prometheus' blocks were imported one at a time, and all 240 samples of its out-of-order block were left out, with exit code 0.

**Cause.** Any stored sample between the loaded ones counted as proof of a second replica, and holes were judged by the loaded samples' own gaps, which were 300 s.

**Fix.** Holes are judged by the lesser of the two intervals. Samples are left out only if a label names a replica, a pair is writing the series, or both lists keep that one beat. A sample that fills a hole
on the stored beat is always stored. An out-of-order block with no replica label is sent as plain writes, since with every second scrape late nothing in the times tells it from a replica.

**Rejected.** Asking for the label in every case: blocks of a plain Prometheus do not hold it, and both replicas of a pair would count twice.

**What was left,** until [sources were recorded](import-source-not-on-record.md). If exactly every second scrape was late, and the late block is imported by itself before the other, the other looks like a second replica. One command for both is right.

**Cost.** None measured. **Test.** `TestOnePrometheusBlocksImportedOneByOneLoseNothing`.
