# An import from a memory snapshot dropped the chunks of a series that had returned

**Found by** the model that tested imports and restores. [Starting from the snapshot](import-ignores-memory-snapshot.md) caused it.

**How it showed.** A series left Prometheus' head and returned. After a replay of the log and a clean stop, the import exited with 0 and lacked 280 of 1,640 samples. Prometheus lacks them too once it starts from that snapshot.

**Cause.** The snapshot names the series' first reference, and its head chunks have the second.

**Fix.** In the import's copy, a chunk whose reference only the earlier log defines gets the snapshot's reference for the same labels.

**Not chosen.** Passing over the snapshot if the log stands alone. That leaves the bug wherever the log does not.

**Cost.** If there is such a reference, the head chunks are copied once more.

**Test.** `TestASnapshotKeepsTheChunksOfASeriesSecondReference`.
