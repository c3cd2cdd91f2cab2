# Two scraped targets shared a series while their values were equal

**Found by** the third model that tested senders. [An earlier fix](otlp-up-split.md) caused it.

**How it showed.** Two real collectors, beside pods of one name, differed in the attribute `cluster`. `count(up)` was 1, and 10 of 20 points were stored.

**Cause.** Collectors with one host name scrape in the same millisecond. A shard took two resources' points of one time for two targets only if the values differed.

**Fix.** Two resources at one time are two targets, whatever the values. After [the next find](otlp-dead-twin-spoils-up.md), the hash covers `cluster` again, so this rule is needed only where nothing names the host, or the twins differ only in what SDKs supply.

**Test.** `TestTwinsThatAreScrapedInOneMillisecondStayApart`.
