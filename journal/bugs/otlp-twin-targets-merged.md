# Two scraped targets shared a series while their values were equal

**Found by** the third model that tested senders. [An earlier fix](otlp-up-split.md) caused it.

**How it showed.** Two real collectors, beside pods of one name, differed in the attribute `cluster`. `count(up)` was 1, and 10 of 20 points were stored.

**Cause.** Collectors with one host name scrape in the same millisecond. A shard took two resources' points of one time for two targets only if the values differed.

**Fix.** Two resources at one time are two targets, whatever the values.

**Test.** `TestTwinsThatAreScrapedInOneMillisecondStayApart`.

**An option that lost.** Hashing every attribute again keeps all twins apart. But a collector that starts before its target fails first, and that `up` of 0 would linger under another instance after every start of a pod.
