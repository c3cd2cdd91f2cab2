# A tenant that churned past its quota got 503 for good after a short outage

**Found by** the models that tested clients and the core, each by itself. Our fix for backlogs caused it; 0.4.0 passes.

**How it showed.** After 40 s without a gateway, a real Prometheus was still stuck 25 minutes later, steady series and all.

**Cause.** The refusal came from the bound on live series, but the check whether the series had fitted in its own time looked only at active ones. So the sender had to wait for room for all of its churn.

**Fix.** [Both bounds are taken at the series' own time](backlog-meets-the-quota-of-the-present.md). And a backlog does not wait for series to retire while its tenant is over the quota, since a sender that is on time would take each place.

**Test.** `TestASeriesMeetsTheQuotaOfItsOwnTime`.
