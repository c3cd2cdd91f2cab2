# vmagent's parallel backlog lost samples below the quota

**Found by** the model that tested clients. 0.4.0 has it too.

**How it showed.** After an outage of 55 s with a rollout in it, 2 of 8 tenants lost about 140 of 60,000 samples.

**Cause.** A later block overtook the one with the old pods' stale markers, so old pods and successors both counted.

**Failed attempt.** [Counting at the series' own time](backlog-meets-the-quota-of-the-present.md), and leaving out series whose next sample is overdue. One tenant of 8 still lost 8,470 samples.
By reading, a series' interval is taken from its two newest samples, which makes it far too long while blocks are out of order.

**Fix.** That count stays. Besides, a backlog gets 503 for 10 s before its first 400. A request with 503 stores its other samples, so the markers land meanwhile.

**Cost.** A tenant that really is over its quota catches up 10 s later.

**Tests.** `TestABacklogWaitsOnlyIfItFittedInItsOwnTime`, `TestASeriesMeetsTheQuotaOfItsOwnTime`.
