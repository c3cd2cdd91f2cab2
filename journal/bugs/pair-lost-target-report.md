# A lost target's sample counts stayed with the writer

**Found by** the model that tested the clients.

**How it showed.** `up` was the standby's 1 beside the writer's `scrape_samples_scraped` of 0, which fires a common alert.

**Cause.** Only `up` was known to report a failed scrape by its value.

**Fix.** 0 is a failure in `scrape_samples_scraped` and `scrape_samples_post_metric_relabeling` too.

**Test.** `TestWhatAPairHasStoredByThen` in internal/store ("a report goes with up").

**Attempts and guesses.** `scrape_duration_seconds` and `scrape_series_added` have no value that means failure, and lie on other shards than `up`. They stay with the writer.

**Cost.** When a target begins to return no samples, that 0 waits for the other replica's next scrape.

**Still open.** `scrape_duration_seconds` and `scrape_series_added` have no value that shows a failure, and `up` may be in another request and on another shard: `TestKnownAScrapesDurationStaysWithAWriterThatHasLostTheTarget`.
Their shard sees the same for a scrape that succeeds after 10 s as for one that times out. A gateway could mark them where `up` is in the same request, but with several queues it seldom is. A fix needs one shard to wait for another's word, and was not tried.
