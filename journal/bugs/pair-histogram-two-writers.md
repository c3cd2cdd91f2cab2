# One histogram's series had different writers for good

**Found by** the model that tested the clients.

**How it showed.** After a crash of the writer or a long outage, `_bucket` and `_count` came from different scrapes, and stayed so.

**Cause.** Seniority went back without limit, but a lost request breaks a replica's run in only some series, and only some retire.

**Fix.** Seniority counts for five minutes or ten scrapes at most, and among equals the lowest id writes. The writer then follows from recent samples alone.

**Test.** `TestSeriesWithDifferentPastsEndWithTheSameWriter` in internal/store, and the model of senders in internal/store/pair, which [journal/pairs.md](../pairs.md) describes.

**Attempts and guesses.** Returning to a series' first writer would spare most series a change, but a series that retires forgets who that was.

**Cost.** Where the first replica to scrape has the higher id, a series changes replica once, when both have scraped it for that long.
