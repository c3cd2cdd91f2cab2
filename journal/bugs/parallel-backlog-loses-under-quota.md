# vmagent's parallel backlog lost samples below the quota

**Found by** the model that tested clients. 0.4.0 has it too.

**How it showed.** After an outage of 55 s with a rollout in it, 2 of 8 tenants lost about 140 of 60,000 samples.

**Cause.** A later block overtook the one with the old pods' stale markers, so old pods and successors both counted.

**Failed attempts.** First, [counting at the series' own time](backlog-meets-the-quota-of-the-present.md), and leaving out series whose next sample is overdue. One tenant of 8 still lost 8,470 samples.
The guess was that blocks out of order make a series' interval seem far too long. So, second, late series got 503 for 10 s before their first 400. Still 4 of 32 tenants lost samples.
The blocks of the outage's last 30 s did not count as late, and met the count of the present, with the old pods in it.

**Fix.** Both stay, and the 10 s hold for all of a tenant's new series while any of its series gets late samples. A request with 503 stores its other samples, so the markers land meanwhile.

**Cost.** A tenant that really is over its quota catches up 10 s later.

**Tests.** `TestRecentSeriesWaitForTheEndsInABacklogToo`, `TestABacklogWaitsOnlyIfItFittedInItsOwnTime`, `TestASeriesMeetsTheQuotaOfItsOwnTime`.
