# A pair shows a changed label's old and new series together

**Found by** the model that tested senders.

**How it showed.** Joins got 422 until both replicas had scraped the change.

**Cause.** The old series' marker waits for the other replica, and the new series shows at once.

**Open.** No rule within one series can fix it. In both of these histories, the old series has a's samples up to 300 s, a's marker at 315 s, and b's samples up to 307 s.

| history | at 316 s the old series must |
|---|---|
| the label changed | have ended |
| a's scrape failed | go on, since b's succeed |

Only the target's `up` tells them apart, and it is mostly on another shard. A choice across shards has not been tried.

**Test.** `TestKnownAChangedLabelShowsBothSeries`.
