# A healthy pair loses a true stale marker of a series that comes and goes

**Found by** the model that tested the last fixes. At 15 s [a fix that was undone](pair-false-outage-after-shared-one.md) caused it. At 2 and 3 s it is older, and open; 0.2.0 is right at 2 s.

**How it showed.** Both replicas end a new series, one sees it again for a scrape, and later it is back for both. The second marker is gone, so the series is in answers while neither had it.

**Cause,** by reading. The series has never kept its interval, so the distance between its appearances passes for that. A success refutes a failure of up to an interval and 5 s before it.

**Still open.** `TestKnownAYoungSeriesThatComesAndGoesLosesAMarker`. There was no time for a fix. Next, let no success refute a marker from a time at which its own replica had ended the series, in `refute` and in `successor`.
