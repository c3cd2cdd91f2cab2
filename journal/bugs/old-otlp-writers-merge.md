# OTLP processes merge once their samples are only in the bucket

**Found by** the model that tested the other testers' leads.

**How it showed.** Resent points joined another process's series, and an increase of 4,040 read 82,495.

**Cause.** A series that lies wholly before the horizon is taken for absent, since applying an entry cannot read the bucket.

**Open.** No fix has been tried. The primary's evidence would have to cover the series that was set apart.

**Test.** `TestKnownPointsThatOnlyTheBucketHasJoinAnotherProcess`.
