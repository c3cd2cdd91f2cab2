# A standby's backlog doubled a retired series of one scrape

**Found by** the model that tested pairs. 0.2.0 does not have it in the same script.

**How it showed.** `sum_over_time` over 100 short-lived series gave 200.

**Cause.** One stored sample shows no interval, so it was taken for the sender's own. The stale marker after it was ignored.

**Fix.** A marker has the time of the next scrape, so its distance is the interval [before it](pair-early-marker-sets-interval.md) if there is no other.

**Test.** `TestABacklogDoesNotDoubleARetiredSeriesOfOneScrape` in internal/store. The finder's script gives 100.

**Still open.** With no marker, a stored sample at 0 and a backlog's at 1 s are two replicas' of one scrape, or one replica's at an interval of a second. A retired series does not know whose its samples are,
and leaving one out would lose data: `TestKnownABacklogDoublesARetiredSeriesOfOneScrapeAndNoMarker`.

**Cost.** None.
