# OTLP processes merge once their samples are only in the bucket

**Found by** the model that tested the other testers' leads.

**How it showed.** Resent points joined another process's series, and an increase of 4,040 read 82,495.

**Cause.** A series that lies wholly before the horizon is taken for absent, since applying an entry cannot read the bucket.

**Fix.** For an old point, the primary's evidence now also covers the series to which its process may have been set apart, within an hour of the point.

**Open.** A current point has no evidence. So a process that is silent for the whole local retention, and then goes on after the other has stopped, carries on the other's series.
Closing that would make the first point of every such process wait for the bucket.

**Tests.** `TestAProcessStaysApartAtTimesThatOnlyTheBucketHas`, `TestKnownAProcessThatOutwaitsTheLocalRetentionJoinsAnother`.
