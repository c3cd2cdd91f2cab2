# An import of one named replica left out its own samples

**Found by** a model that tested the operator's tools.

**How it showed.** A series had one sample in a block, nearer to the last than half its median gap. It was left out as another replica's, with exit code 0. So were late stale markers, with no label at all.

**Cause.** A label, or being a stale marker, was taken for evidence that the stored neighbours were another replica's.

**Fix.** The neighbours must keep a beat, the nearest gaps count and not only the median, and the sample must lie within that beat or under 10 s from its end. A marker is no evidence.
So that a second replica's marker is still judged, the loader gives it the type of the sample before it, which keeps it in that run.

**What was left,** until [sources were recorded](import-source-not-on-record.md). One replica's sample is still left out if it is the first of a block, and follows a steady beat by under half an interval and 10 s. Nothing tells that from a second replica.

**Test.** `TestOneNamedReplicasBlocksLoseNothing` and `TestALateStaleMarkerOfOnePrometheusIsStored` in internal/store/pair. The finder's random runs with markers were not repeated.

**Cost.** None measured.
