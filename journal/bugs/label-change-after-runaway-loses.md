# After a runaway, a change of a label cost samples below the quota

**Found by** the model that tested quotas.

**How it showed.** Under a quota of 10,000, a label of 7,000 series changed 45 s after a runaway had ended. Only 3,995 of that scrape were stored.

**Cause.** A proved excess ended the [benefit of doubt](label-change-loses-under-quota.md) for five minutes, even if it had gone.

**Fix, in part.** The benefit returns when nothing has been refused for 30 s, and a fresh count finds over an eighth of the quota free.
That happens at most once in 20 minutes: a runaway with new labels in each scrape also leaves room between scrapes, and would get in again and again.

**Cost.** Such a runaway, at an interval over 30 s, can pass the quota for a scrape or two every 20 minutes.

**Test.** `TestTheBenefitOfDoubtReturnsOnceAfterARunaway`.

## Still open

No fix for these has been tried.

- A change in those five minutes that misses one of the conditions, as in the very scrape that ends the runaway. `TestKnownALabelChangeJustAfterARunawayLosesSamples`.
- A change at a series' second scrape. One sample shows no interval, so the series is never due. `TestKnownASeriesWithOneSampleIsNeverDue`.

**Later.** [Headroom](../quota-headroom.md) replaced this mechanism, and ended what was still open here.
