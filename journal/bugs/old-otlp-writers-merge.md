# OTLP processes merge once their samples are only in the bucket

**Found by** the model that tested the other testers' leads.

**How it showed.** Resent points joined another process's series, and an increase of 4,040 read 82,495.

**Cause.** A series that lies wholly before the horizon is taken for absent, since applying an entry cannot read the bucket.

**Fix.** For an old point, the primary's evidence now also covers the series to which its process may have been set apart, within an hour of the point.

**A second fix.** A current point had no evidence. So a process that was silent for the whole local retention carried on the other's series. The primary now adds whether its own series exists,
if the process is that old and new to the series. A late point's evidence also has the samples on both sides of it, so a count that contradicts them gets the warning.

**Wrong guess.** That seemed to make the process's first point wait for the bucket. But a stub knows each series' range.

**Cost.** An old point of a process with no id needs the object if it is near its series' range there, and not only within it.

**Tests.** `TestAProcessStaysApartAtTimesThatOnlyTheBucketHas`, `TestAProcessThatOutwaitsTheLocalRetentionStaysApart`, `TestABacklogAmongSamplesThatOnlyTheBucketHasIsSuspected`.
