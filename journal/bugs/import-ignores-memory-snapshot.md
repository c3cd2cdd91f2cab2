# An import lost samples if Prometheus had `memory-snapshot-on-shutdown`

**Found by** the model that tested the operator's tools. 0.4.0 has it too.

**How it showed.** After two clean restarts and a kill, the import exited with 0 and lacked 50 of 410 samples. After a restart at which one series replaced another, it failed and stored nothing.

**Cause.** It replayed the log alone. After a start from a snapshot, the log uses references that only the snapshot defines, and gives those of ended series to new ones.

**Fix.** The import starts from the snapshot, as Prometheus does. A snapshot also stays when the feature is turned off, so it is passed over if later records contradict it, or need a series that only earlier ones define.
A checkpoint keeps every series that has had a reference which is in use, so all but the last are taken out of the import's copy.

**Not chosen.** Failing for any sample with an unknown reference. By reading, a compaction of selected series can leave those in a sound log.

**Cost.** With a snapshot, the log is read twice more. A snapshot needs whole head chunks. If a running Prometheus has half written one, the log is used alone, and the import stops if that does not name all its series.

**Tests.** internal/backup/snapshot_test.go. A random test that was not kept compared 100 histories of restarts, kills, deletions and changes of the feature with Prometheus' querier. 99 were equal.
In one, where the feature went off and on, the import had 24 samples that were written and that Prometheus no longer read.
