# A live gauge was blanked if its process had a second version of the library

**Found by** the model that tested the fixes to pairs.

**How it showed.** One process exported both versions, with no start times. Version 1's gauge came in bursts 170 s apart, and showed at 166 of 631 steps.

**Cause.** Since [an end needs no start time](otlp-gauges-without-start-keep-old-version.md), each export that one version missed passed for an upgrade.

**Fix.** With no start time, a version does not end another whose last export it shared, to within a second. At times that only the bucket has, the shard does not know that, so it guesses no end there.

**Open.** With no start time, an old version counts for five minutes in two cases, as it did in 0.4.0. One is a backlog at times that only the bucket has: we did not try to fetch the evidence for it.
The other is an old process whose last export is within a second of one of its successor's. Its samples are those of one process between two bursts. We chose to hide no live gauge.

**Cost.** One more short read for each export, while the other version is overdue.

**Tests.** `TestVersionsWithNoStartThatAreExportedTogetherDoNotEndEachOther` and `TestABacklogWithNoStartEndsNoLiveVersion` fail without the fix.
`TestKnownAnOldVersionThatExportedInStepWithTheNewLingers` and `TestKnownABacklogWithNoStartKeepsTheOldVersion` show what is open.
