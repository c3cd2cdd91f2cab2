# A backfill over churned history used up the quota

**Found by** the model that tested clients.

**How it showed.** A backfill of 4,200 series, 100 at a time, failed under a quota of 1,000. The live sender's new series then got 400.

**Cause.** Series that had ended days ago counted as live in the present.

**Fix.** [They count at their own time](backlog-meets-the-quota-of-the-present.md). What a gateway computes does not wait for them to retire, so only the nodes' limit bounds it.

**Test.** `TestASeriesMeetsTheQuotaOfItsOwnTime`.
