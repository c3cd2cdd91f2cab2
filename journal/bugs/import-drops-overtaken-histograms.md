# An import of a data folder dropped the histograms that a stale marker overtook

**Found by** the model that tested imports, as a lead from random runs. It is what [an earlier fix](import-loses-late-samples.md) left.

**How it showed.** One request had 20 histograms and then a stale marker for their series. Prometheus answered with 25 samples, and the import of its folder stored 5, with exit code 0.
Prometheus itself has 5 after a restart, with or without a window for late samples.

**Cause.** Prometheus logs a request's floats, the marker among them, before its histograms. A replay takes those for out of order, and while their chunk is open no other file has them.

**Fix.** They are in the write-ahead log all the same. The import reads its copy once more, and adds to the log of late samples each histogram that only a marker makes late.

**Test.** `TestImportKeepsTheHistogramsBeforeAMarkerInAnOpenChunk`. In 21 random runs with restarts and deletions, 7 lacked samples that Prometheus had, and none does now. No deleted sample came back.

**Cost.** The log is decoded once more; the time was not measured. An import can have acknowledged histograms that Prometheus has lost in a restart.
A series needs an earlier histogram in the log, so the first request after all of those were cut from it is replayed as Prometheus replays it.
