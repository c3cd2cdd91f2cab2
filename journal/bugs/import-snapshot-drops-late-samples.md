# An import from a memory snapshot dropped the late samples of a series that had returned

**Found by** the model that tested the operator's tools. [Starting from the snapshot](import-ignores-memory-snapshot.md) caused it, so 0.4.0 does not have it.

**How it showed.** A series left Prometheus' head, returned and got late samples. Prometheus ran once with `memory-snapshot-on-shutdown`, and then without. The import exited with 0 and had 1,080 of 1,120 samples.

**Cause.** The snapshot names the series' first reference, and the log of late samples has the second. [The earlier fix](import-snapshot-drops-returned-series.md) renamed only the head chunks.

**Fix.** The same renaming applies to the copy of that log, and to the [overtaken histograms](import-drops-overtaken-histograms.md) that the import adds to it.

**Cost.** If there is such a reference, that log is copied once more.

**Test.** `TestASnapshotKeepsTheLateSamplesOfASeriesSecondReference`, with floats and four kinds of histogram. One try at an overtaken histogram passed without the fix too, so that part rests on reading.

**Not shown.** One of 120 random histories with snapshots turned on and off once had 6 samples missing and 180 extra, and did not repeat. This bug may explain the missing ones.
