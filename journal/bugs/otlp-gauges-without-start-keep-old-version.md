# Two versions of a library showed together if its gauges had no start time

**Found by** the checker of the model that tested the fixes to OTLP, as a lead. That checker was not kept, so we cannot say that these are all of its cases.

**How it showed.** We sent upgrades, rollbacks and late exports of sums, and of gauges with a fixed start, a moving one or none. With none, the old version showed for five minutes. The others were right.

**Cause.** A gateway asked for [the old version's end](otlp-old-version-lingers.md) only if the resource had a start time.

**Fix.** From level 2 it asks without one too. The old version then ends half an interval after the export that it misses.

**Cost.** If two such processes share a resource and differ in version, one that exports at uneven times can be blank between two exports. No sample is lost.

**Open, with no fix possible.** Version 1 exports at 100, 110 and 120 s, and version 2 at 125 s. At 126 s one series is right if the process was replaced, and two if a canary runs beside it.
So both count until an export is missed. If all of the old version's exports come late, its end waits for the new one's next.

**Tests.** `TestAnOldVersionEndsThoughNoPointHasAStart`, `TestKnownAnOldVersionCountsUntilItMissesAnExport`.
