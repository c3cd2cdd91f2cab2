# vmagent's parallel backlog lost samples below the quota

**Found by** the model that tested clients. 0.4.0 has it too.

**How it showed.** After an outage of 55 s with a rollout in it, 2 of 8 tenants lost about 140 of 60,000 samples.

**Cause.** A later block overtook the one with the old pods' stale markers, so old pods and successors both counted.

**Failed attempts.** First, [counting at the series' own time](backlog-meets-the-quota-of-the-present.md), and leaving out series whose next sample is overdue. One tenant of 8 still lost 8,470 samples.
The guess was that blocks out of order make a series' interval seem far too long. So, second, late series got 503 for 10 s before their first 400. Still 4 of 32 tenants lost samples.
The blocks of the outage's last 30 s did not count as late, and met the count of the present, with the old pods in it.
Third, the 10 s held for all new series while any series got late samples. 2 of 40 tenants lost some on a crowded machine, and 0 of 96 on a calmer one. A trace showed refusals lasting as long as the sender's back-off, which the script cuts from a minute to 5 s.

**Fix.** All three stay, with a wait of 70 s. A tenant that was over its quota just before does not wait. A request with 503 stores its other samples, so the markers land meanwhile.

**Cost.** A tenant that really passes its quota during a backlog is held up for 70 s. A marker that is later than that can still cost samples.

**Tests.** `TestRecentSeriesWaitForTheEndsInABacklogToo`, `TestABacklogWaitsOnlyIfItFittedInItsOwnTime`, `TestASeriesMeetsTheQuotaOfItsOwnTime`.
