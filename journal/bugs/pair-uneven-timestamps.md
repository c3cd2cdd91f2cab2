# One replica's failed scrape blanked a series with uneven timestamps

**Found by** the model that checked delayed markers. This is J19.

**How it showed.** Of 20,000 single failed scrapes of a modelled cAdvisor at 15 s, 14 left a stale marker in answers for good. In a series' third minute, 1,918 did.

**Cause.** The other replica's long gap passed for a missed scrape, so its successes did not refute the marker. The jitter that explains such a gap takes nine earlier ones to measure.

**Fix.** Refuting a marker needs less proof than filling a hole. A success refutes it if it comes before the marker is due, which is also what a query at the time has seen.
If any recent gap is off the scraper's grid, it may come up to 40 s late. None of 160,000 trials at four intervals now has a blank.

**Failed attempts.** A fixed 20 s left 29 of the 160,000. Looking for the grid in only two gaps left 9.

**Cost.** If one replica fails a scrape while the other misses one, at intervals up to 15 s, the series goes on through that time.

**Test.** `TestOneReplicasFailureDoesNotBlankUnevenTimestamps`.

**Still open.** The standby's samples can [fill such a gap](pair-histories-alike.md).
