# A pair shows a changed label's old and new series together

**Found by** the model that tested senders.

**How it showed.** Joins got 422 until both replicas had scraped the change.

**Cause.** The old series' marker waits for the other replica, and the new series shows at once.

**Open.** No fix has been tried. Within one series, this is the same history as one replica's failed scrape. A fix must look at the target's `up`, which may be on another shard.

**Test.** `TestKnownAChangedLabelShowsBothSeries`.
